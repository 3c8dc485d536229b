# A partition that has missed longer hours ends the day of all others

Status: fixed

- **Found by:** the independent test of the issued trading days.
- **Symptom:** a cut-off partition ends its day by the old hours and returns. A new holiday, or `phase closing-auction`, then ended the day everywhere, without an uncross.
- **Cause:** both took the most advanced partition for the venue's position.
- **Fix:** a change continues a day that neither an operator nor its hours have ended. The phase is refused, and names the alternatives.
- **Test:** `ends_no_day_at_a_recall_because_a_partition_has_missed_its_longer_hours` in `lotus-days`, and
  `refuses_a_phase_that_would_end_a_scheduled_day_in_which_a_partition_trades` in `lotus-admin`.
