# On the date of the upgrade, new hours reopen a day that an operator has closed

Status: open

- **Found by:** the independent test of the fixes of schedules.
- **Symptom:** under release 0.2.0, an operator opened and closed the market outside its hours. After the upgrade on that date, earlier hours reopened it.
- **Cause:** [the rule for a change](schedule_change_reopens_closed_day.md) needs the time of the operator's phase, which only format 3 stores.
- **Why it is open:** recording it for entries of format 2 would give a replica that replays them another state than one that loads a snapshot of that format.
  Assuming an operator's phase at the upgrade would [keep a new schedule from opening](close_after_midnight_blocks_open.md) a venue that was closed on an earlier date.
  A leader would have to search the history, and log the result. That was not tried.
- **Test:** `known_issue_upgrade_forgets_operator_phase` in `lotus-partition`.
