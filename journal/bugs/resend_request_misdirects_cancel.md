# After a FIX `ResendRequest` from 1, the cancel of a filled order removed another

- **Found by:** the independent test of the logins area.
- **Symptom:** On a later date an engine asked for message 1, and resent yesterday's successful replace of `a` with `b`. A cancel of `b` then removed today's `a`.
- **Cause:** [The check for a daily restart](daily_restart_leaves_orders_unanswered.md) requests messages below the confirmed position. Their reports are not in the replay, so each such replace was recorded as failed.
- **Fix:** On a date after the last restart, a resent request up to the stored `omitted_requests.number` is not recorded as an alias, also on a later connection. Cost: the cancel of a replace that was queued before such a `Logon` gets the answer for a lost alias. Each old request still gets its 380=0.
- **Test:** `records_no_alias_for_a_skipped_replace_which_may_have_succeeded` in `crates/lotus-fix/tests/acceptor/daily_restart.rs`.
