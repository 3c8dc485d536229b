# A close of yesterday's session kept a new schedule from opening today

- **Found by:** the independent test of the fixes of schedules.
- **Symptom:** after `phase closed` at 00:20, hours that were set at 07:20 never opened. Nor did a first schedule of a new venue that an operator had closed.
- **Cause:** [the rule for a change](schedule_change_reopens_closed_day.md) dated a session by the operator's last phase, including a close. This regression was never released.
- **Fix:** a close or a closing auction of an open market keeps the time of the previous phase. A new venue has none, so its close counted for nothing,
  which was [another bug](first_schedule_reopens_closed_new_venue.md). Its closing auction counts for the current date.
- **Test:** `opens_a_date_on_which_an_operator_has_only_closed_an_earlier_session` in `lotus-partition`.
