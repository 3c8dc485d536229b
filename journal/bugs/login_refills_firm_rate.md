# A login refilled the firm's rate

- **Found by:** the independent test of the venue.
- **Symptom:** after `set-limits`, each session that had been away got another second of `firm_rate` at its login. It was a regression of
  [another fix](raised_rate_stays_throttled.md).
- **Cause:** the shared bucket was refilled whenever the rate differed from the one that a session remembered.
- **Fix:** the firm's bucket stores its own rate.
- **Test:** `refills_the_firm_bucket_once_for_a_change_that_several_sessions_have_missed` in `lotus-gateway`.
