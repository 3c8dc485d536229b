# A partition that is cut off across a scheduled open can trade under another day number

Status: open

- **Found by:** a lead of the independent test of the core under a recorded load, and shown on the schedule's planner.
- **Symptom:** a cut hid the end of a day that an operator had opened, or a new holiday, and lasted beyond an open. The partition traded that session
  under another number than the others, so its trades belong to another day's trade file and archive. The numbers agree again at the first open after the cut.
- **Cause:** a cut-off partition keeps following its schedule, and an open day is not renumbered.
- **Attempt, built on the planner:** a partition ends its open day once another has opened a later one, and reopens in the scheduled phase. The numbers then agree after
  the cut in both cases of the test below. But day orders expire in the middle of their session, and the trades from during the cut stay in the wrong day.
  It also failed `adopts_the_day_number_of_the_other_partitions_before_it_opens`: a session that release 0.2.0 had left under a lower number closed at once.
- **Why no rule prevents it:** take two runs with the same cut, in only one of which the other side commits the command. The cut-off partition observes the same in both,
  so it opens under the same number, while the other side's numbers differ. Only waiting avoids that: either the open or the command would need both sides.
  - Opening only after a synchronization with most nodes would close healthy partitions whenever others are down. It would not suffice either,
    because an end of day can commit on the minority's side alone.
  - Renumbering the open day would rename an ITCH session whose messages are published.
- **Tests:** `known_issue_cut_off_partition_misnumbers_day` in `lotus-partition` is expected to fail.
  `shares_the_day_number_again_at_the_first_open_after_a_long_cut` checks the recovery.
