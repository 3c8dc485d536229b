# `promote` claimed requests that it lacked

- **Found by** the independent test of the site area.
- **Symptom.** Orders that were acknowledged tens of milliseconds before `complete_until` were lost.
- **Cause.** An answer counted as complete at the time of the request if its replica had heard a leader within 200 ms, and although it ended at the applied index.
- **Fix.** Each batch states the age of its evidence, which the lag includes. The evidence is a leader's message, or a quorum's, less the link's delay, and counts only once the ledger has reached its commit index.
  A follower has none from a leader without a committed entry of its term, or among five voters, where both may be a minority. The standby then turns to the leader.
  The field is last, so 0.4.0 ignores it, and its absence counts as 200 ms. **Cost:** the lag grows by up to a heartbeat interval, or under load by one request interval.
- **Test.** `has_every_entry_that_is_older_than_its_lag_although_its_source_is_cut_off` in crates/lotus-sim/src/tests/site_promotions.rs.
