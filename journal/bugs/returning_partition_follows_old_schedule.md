# A returning partition ended a day that had been extended

- **Found by:** the independent test of the core area.
- **Symptom:** it expired its day orders while the other partitions traded.
- **Cause:** a new leader planned from its log's settings before the node had copied the newer ones.
- **Fix:** it proposes nothing and accepts no gateway until its log has the node's reference data, and the node that of
  its peers. A transition that is overdue by more than 2 s also waits 0.5 s for gossip. The wait at first ended after 5 s,
  [which was unsafe](reference_timeout_trades_revoked_firm.md). It adds about 30 ms to a failover during a reference change.
- **Test:** `applies_the_changes_of_an_outage_before_any_transition_or_request` in `lotus-sim`. Also
  `follows_each_calendar_for_its_own_part_of_an_outage` in `lotus-partition`.
