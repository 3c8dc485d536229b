# A dead replica ended the retention for the standby site

- **Found by** the independent test of the upgrade area.
- **Symptom.** A day expired at once although the standby site lacked it, so that site needed `rejoin`.
- **Cause.** The last report of a replica that had stopped before a switchover said that no standby site needed anything.
- **Fix.** Such a report no longer counts once its node is suspected. A report of the standby's real progress still does.
- **Test.** `retains_a_day_for_the_standby_site_beside_a_replica_that_stopped_before_the_switchover` in crates/lotus-sim/src/tests/sites.rs.
