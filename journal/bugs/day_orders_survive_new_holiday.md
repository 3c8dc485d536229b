# Day orders survived a date that became a holiday

- **Found by:** the independent test of the rules area.
- **Symptom:** the operator opened the market early, closed it and declared a holiday. The day took the next date, on which its day orders traded.
- **Cause:** `create_plan` kept the date only of a day that was still open, to spare a new venue's unused first day.
- **Fix:** every day in which an operator has set a phase, and that counts as opened, keeps its date as an extra day. Cost: a new venue whose operator closes it and then declares that date a holiday
  gets an empty day 1. The control group computes the plan, so no version is needed.
- **Test:** `ends_a_day_that_an_operator_has_opened_and_closed_before_it_became_a_holiday` in `lotus-days`.
