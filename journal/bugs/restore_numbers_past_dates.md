# A restore during a day without hours numbers a month of past dates

Status: fixed

- **Found by:** the independent test of the issued trading days.
- **Symptom:** a venue in its undated day 1 was in day 23 after a restore, and its day orders had expired.
- **Cause:** the first days continued after the last used date, or 31 days back if there was none. A day without hours uses no date.
- **Fix:** they continue at the successor that the partition's plan has.
- **Test:** `numbers_no_date_before_an_extra_day_after_a_restore` and `keeps_an_undated_day_until_the_first_scheduled_one` in `lotus-days`.
