# A command that never ends hangs its partition

Status: open

- **Found by** a review of the code, after [one such command](fill_or_kill_hangs_partition_forever.md) was fixed. No other is known.
- **Symptom.** After a defect that loops, `lotus status` still says that the partition trades. A loop inside one step also blocks its scheduler thread, and so other partitions.
- **Cause.** Nothing tells an endless command from a long one.
- **Fix.** None. A step limit and a watchdog [were built and removed](../ledger-failures.md#removed-a-step-limit-and-a-watchdog). `rolling-restart` can install a repaired release on replicas that hang between steps.
- **Test.** `known_issue_endless_command_hangs_partition`, with books whose preparations never end.
