# A command that never ends hangs its partition

Status: open for its own partition

- **Found by** a review of the code, after [one such command](fill_or_kill_hangs_partition_forever.md) was fixed. No other is known.
- **Symptom.** After a defect that loops, the partition answers nothing. A loop inside one step also blocks its scheduler thread, and so other partitions.
- **Cause.** Nothing tells an endless command from a long one.
- **Fix.** None. A step limit and a watchdog [were built and removed](../ledger-failures.md#removed-a-step-limit-and-a-watchdog). `rolling-restart` can install a repaired release on replicas that hang between steps.
- **Why no rule can end it.** One command never ends, and another ends one step after any limit. Until then they look the same, and stopping the second ends its partition for good, because every replica and every restart runs it.
- **Fixed: its effects elsewhere.** None of these needs to know whether the command will end.
  - `lotus status` and `partition_trading` counted the partition as trading. A replica now reports an entry that it has been applying for 1 s.
  - After a restart, its rebuild blocked one of four job queues, and with it every later partition of that queue. A job now ends inside an entry after 2^20 reductions, and queues its continuation.
  - That rebuild also kept each of its nodes from being ready. It no longer does after 10 s in one entry.
  - The tests are `ends_a_job_inside_a_long_entry_and_continues_it_to_the_same_state` and `reports_only_one_entry_that_stays_unfinished` in `lotus-partition`.
- **Test.** `known_issue_endless_command_hangs_partition`, with books whose preparations never end.

## Second reading

Verdict: refuted as a proof that no fix exists.

- The two commands look the same only to a rule that knows nothing about them. Each valid command's work is bounded by the state, so a right limit exists. The removed attempt shows that it is hard to find and to maintain.
- The two runs need different answers only if a wrong guess ends the partition. It need not: a skip record halts one instrument, which a valid long command survives too.
- The fix that is left: a replica that has not finished an entry votes to skip it, on an operator's command or after a limit, and continues until all have voted. It must also handle the output that the entry has already published.
  A loop inside one step would still need a restart.
