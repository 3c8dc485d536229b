# A forced recovery dropped orders that the survivor held in a snapshot

Status: fixed

- **Found by** group seed 8,200,079,470, and on real processes by the independent test of the admitted area.
- **Symptom.** A replica had stored its peer's snapshot when both peers were lost. `force-recovery --majority-lost` set that snapshot aside, with the acknowledged orders in it.
- **Cause.** Only a start looked for a snapshot beyond the log. It also used one only if the log ended before the retained history, so an undamaged replica in the middle of a catch-up lost its snapshot even after a restart.
- **Fix.** The archive reads the end of each snapshot that it receives, and the replica learns it with the result of that job. A sole voter continues from any intact snapshot whose last entry its log lacks. It first archives its committed entries, and keeps the others in a `damaged-*` file.
  - Argument: a snapshot results from committed entries only. The state after the override equals that after one more chunk of the catch-up, followed by an ordinary override.
  - Cost: the entries between the log and the snapshot are a lost range of the history. The earlier choice kept a history without a gap, and lost their orders.
  - A running majority compared only its logs, with the same loss. If a snapshot is more recent than all of them, `force-recovery` now makes its holder the sole voter, and the others join it again. Two holders cannot each attach an entry to their snapshots, because the archive counts that as committed. The command of 0.4.0 still forces the logs.
- **Tests.** `forces_a_sole_voter_from_a_snapshot_that_is_newer_than_the_logs_of_a_running_majority`, `continues_from_a_snapshot_only_if_no_log_reaches_it`, `forces_a_sole_voter_from_the_snapshot_of_an_interrupted_catch_up` and `reports_the_newest_received_snapshot_beyond_its_end_before_and_after_a_restart`. The group simulation requires the snapshot's entries of every sole survivor. `discards_the_snapshot_of_an_interrupted_catch_up_at_an_override` asserted the loss for a sole survivor, and no longer has that case. In `discards_the_snapshots_beyond_the_log_of_the_forced_and_of_a_returning_replica`, the survivor's snapshot is now corrupt.
- **The original script** now stops at the question of `force-recovery` about `resume-without`. It passes with `--was-resumed-without no`.
