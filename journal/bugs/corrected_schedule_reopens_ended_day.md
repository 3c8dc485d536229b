# A correction of a first schedule reopens a market whose day has ended

Status: fixed

- **Found by:** the independent test of the issued trading days.
- **Symptom:** a day ends, a first schedule is set outside its hours, and is then corrected to hours in progress. The market opened without asking for `--start`.
- **Cause:** an unopened day counted as closed by the operator only until it got a record. The earlier design's test of this case had not been ported.
- **Fix:** the partition records that the close is manual when its undated day gets a plan.
- **Test:** `asks_before_a_corrected_first_schedule_opens_a_market_whose_day_has_ended` in `lotus-days`.
