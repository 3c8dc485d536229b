# A schedule that was removed and set again forgot that today's day had ended

- **Found by:** the independent test of the venue.
- **Symptom:** longer hours then opened the next day at once.
- **Cause:** setting the schedule again logged a scheduled close, which replaced the record of the end.
- **Fix:** a change logs no close of a closed market, unless the log has no transition yet.
- **Test:** `remembers_an_ended_day_after_its_schedule_is_removed_and_set_again` in `lotus-partition`.
