# An operator's end of day lets an auction uncross after the scheduled end

Status: fixed

- **Found by:** the independent test of the issued trading days.
- **Symptom:** after `end-day` a minute before the scheduled end, a partition that returned nine minutes after that end still uncrossed. The rule book allows 5 s.
- **Cause:** the request's 10 minutes replaced the scheduled deadline. The earlier design's test of this case had not been ported.
- **Fix:** the earlier deadline applies.
- **Test:** `limits_the_uncross_after_an_operators_end_to_ten_minutes_and_the_scheduled_end` in `lotus-days`.
