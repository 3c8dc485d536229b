# A standby that had not applied its log took over

- **Found by** the independent test of the core.
- **Symptom.** A standby resumed after a pause, synced the log in 0.1 s and won the next election. It served only after applying that log, for 7 to 9 s.
- **Cause.** A replica was ineligible only during a rebuild.
- **Fix.** A replica that does not serve is also ineligible while it needs over 200 ms to apply what has committed. It then campaigns last, and hands over if it has won already. A serving leader is exempt, because a long command delays every replica alike.
  - Cost: standbys show as `ineligible` during such a command.
- **Test.** `is_ineligible_while_it_holds_the_log_but_is_far_from_having_applied_it`, with the planted bug `IgnoreApplyLag`.
