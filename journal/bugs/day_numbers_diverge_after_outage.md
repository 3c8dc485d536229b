# A partition that returned after the close stayed a day behind

- **Found by:** the independent test of the rules area.
- **Symptom:** `end-day` left other partitions trading, and the trade file lacked rows.
- **Cause:** the missed phases collapsed into one close, so the log never said that the day had opened.
- **Fix:** the missed opening is logged before the close. For other causes, heartbeats carry the highest ended day,
  which a partition adopts before it opens.
- **Test:** `reaches_the_state_of_a_running_partition_after_any_outage_or_late_start` in `lotus-partition`. Also
  `adopts_the_day_number_of_the_other_partitions_before_it_opens`.
