# The lag jumped to many seconds after an election

- **Found by** the measurements in [the standby site](../standby-site.md).
- **Symptom.** An idle partition reported 14 and 22 s while it was up to date.
- **Cause.** A new leader reported the age of its last entry.
- **Fix.** It [reports no lag](slow_clock_hides_standby_lag.md) until its first complete batch.
- **Test.** `reports_no_lag_after_an_election_until_the_primary_site_has_answered` in crates/lotus-sim/src/tests/site_promotions.rs.
