# Three recoveries could repeat confirmed FIX reports

Status: fixed

- **Found by** the review of [an earlier fix](second_recovery_hides_fix_reports.md).
- **Symptom.** If the last two generations that a session had passed were lost, it got every report since the first generation with an id again, under the same `ExecID`s.
- **Cause.** Its checkpoint had only two forks for each partition.
- **Fix.** It keeps all. Any generation can be the last to survive, and only the session knows how far it had come there. The encoding is unchanged, and 0.4.0 reads the longer list.
- **Cost.** About 26 bytes for each partition and recovery in every checkpoint, so 1.7 KB for a restore of 64 partitions. The list grows only by an operator's command, like the partition's own list of generations.
- **Test.** `continues_in_the_last_surviving_generation_however_many_are_lost` in `crates/lotus-fix/tests/acceptor/recovery.rs`.
