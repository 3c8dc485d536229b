# Before the finalization, a promotion revived a discarded history

Status: fixed

- **Found by** the independent test of the standby site.
- **Symptom.** [The earlier bug](promote_forgets_stopped_standby.md) remained at cluster version 4: after an election, `promote` did not ask for `--accept-divergence`, and a void trade stood again.
- **Cause.** Version 4 has no command to log the primary's refusal, and the command took the new leader's ignorance for health.
- **Fix.** At that version, `promote` asks for the option while a following partition's leader has had no answer from the other site.
- **Cost.** A healthy standby site that restarts after the primary's loss needs the option too, until the finalization.
- **Test.** `asks_before_it_promotes_a_restarted_site_that_logs_no_refusal`.
