# Slow clocks hid the lag of a standby site after an election

- **Found by** the independent test of the site area.
- **Symptom.** During a cut the lag was 0, and `promote` claimed a kill switch that it lacked.
- **Cause.** A new leader subtracted the primary's log time from its own clock.
- **Fix.** Its lag is unknown until its first complete batch, and the metric is then at its maximum. `promote` uses the log time for such a partition, and never the later of two clocks. **Cost:** the time that it prints for an idle partition can be much earlier than necessary.
- **Test.** `reports_no_lag_after_an_election_until_the_primary_site_has_answered` in crates/lotus-sim/src/tests/site_promotions.rs.
