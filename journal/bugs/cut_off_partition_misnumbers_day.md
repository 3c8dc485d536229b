# A partition that is cut off across a scheduled open can trade under another day number

Status: fixed

- **Found by:** a lead of the independent test of the core under a recorded load, and shown on the schedule's planner.
- **Symptom:** a cut hid the end of a day that an operator had opened, or a new holiday, and lasted beyond an open. The partition traded that session
  under another number than the others, so its trades belong to another day's trade file and archive. The numbers agree again at the first open after the cut.
- **Cause:** each partition counted the days itself. A cut-off one observes the same whether or not the other side commits a command.
- **Fix:** the control group [issues the days](../issued-trading-days.md), and a number changes its date only after every partition has given it back.
  Renumbering after the cut was tried first: it expired day orders in mid-session, and left the trades of the cut in the wrong day.
- **Test:** `refuses_to_insert_or_remove_a_date_while_a_partition_is_cut_off` and
  `inserts_an_extra_day_only_once_every_partition_has_given_back_the_next_one` in `lotus-sim`, and the model in `lotus-days`.
