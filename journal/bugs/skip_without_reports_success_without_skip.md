# `skip-without` succeeded although nothing was skipped

- **Found by** the independent test of [that command](panic_waits_for_missing_replica.md).
- **Symptom.** If the waiting replicas restarted while it ran, it exited with 0, and the partition stayed stopped.
- **Cause.** It ended as soon as no replica was `awaiting_skip`, which a restarting one is not.
- **Fix.** It continues until every partition that it has listed trades or follows the other site, and votes again meanwhile.
- **Test.** `fails_to_skip_a_command_if_the_waiting_replicas_stop_meanwhile` in the `members` suite stops the last waiting replica once the command has listed its partition. The tester's script failed 3 of 3 times before, and passes now.
