# A long quote protection trigger stopped every replica

Status: fixed

- **Found by** the independent test of the matching area.
- **Symptom.** A firm's 270 sessions had each quoted 4,000 instruments. One fill triggered its quote protection, and all replicas of the partition stopped, again at each restart. A log that 0.4.0 had applied could do the same. No release had the bug.
- **Cause.** A limit on a command's steps without output grew with the sum of sessions and instruments, but the withdrawal takes a step for each pair of them.
- **Fix.** The step limit is removed, and so is the watchdog, whose 20 s for one step were a guess of the same kind. No count or duration of a command's work stops a replica. [The rejected rules](../ledger-failures.md#removed-a-step-limit-and-a-watchdog) are in the design's entry. Cost: [an endless command](endless_command_hangs_partition.md) is not contained.
- **Test.** `completes_a_quote_trigger_with_a_million_steps_without_output`.
