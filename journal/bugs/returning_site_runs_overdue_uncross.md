# An old site trades before the promoted one has answered

Status: fixed

- **Found by:** an independent review of the standby site.
- **Symptom:** an old site restarted after a promotion. Before the other site's answer arrived, it ran an overdue uncross and published a trade that the venue never had.
- **Cause:** the check at a node's start held back only logins, but a leader trades without any.
- **Fix:** no leader starts until the check has passed, and one stops as soon as its node learns of a higher epoch.
- **Test:** `serves_no_partition_and_no_login_on_an_old_site_that_restarts_after_a_promotion` in `lotus-sim`.
