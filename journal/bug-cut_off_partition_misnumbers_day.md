# A partition that is cut off across a scheduled open can trade under another day number

Status: open

- **Found by:** a lead of the independent test of the core under a recorded load, and shown on the schedule's planner.
- **Symptom:** a cut hid the end of a day that an operator had opened, or a new holiday, and lasted beyond an open. The partition traded that session
  under another number than the others, so its trades belong to another day's trade file and archive. The numbers agree again at the first open after the cut.
- **Cause:** a cut-off partition keeps following its schedule, and an open day is not renumbered.
- **No fix was built.** The partition observes the same whether or not the others have had the command, so every number that it can choose is wrong in one case.
  - Opening only after a synchronization with most nodes would close healthy partitions whenever others are down. It would not suffice either,
    because an end of day can commit on the minority's side alone.
  - Ending the day at the reconnection would expire day orders in the middle of their session, and leave the earlier trades in the wrong day.
  - Renumbering the open day would rename an ITCH session whose messages are published.
- **Tests:** `known_issue_cut_off_partition_misnumbers_day` in `lotus-partition` is expected to fail.
  `shares_the_day_number_again_at_the_first_open_after_a_long_cut` checks the recovery.
