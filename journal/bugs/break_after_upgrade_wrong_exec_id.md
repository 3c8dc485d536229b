# The break of a trade of 0.1.0 named an unknown ExecID

- **Found by:** the independent tests of the operations area and, as `break_after_upgrade_names_unknown_exec_id`, the
  fix area.
- **Symptom:** tag 19 was `0-2-1` for a fill with the `ExecID` `0-2`.
- **Cause:** tag 19 used the format of the break's own report.
- **Fix:** `AttemptBreak` (format 3) and the report's labels say whether the trade has format 1.
- **Test:** `marks_the_break_of_a_trade_of_format_1` in `lotus-partition`, and
  `names_a_broken_trade_by_the_exec_id_of_its_own_format` in `lotus-fix`.
