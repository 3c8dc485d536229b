# A returning partition traded the orders of a session that had left

- **Found by:** the independent test of the sessions area.
- **Symptom:** A partition was down for 8 s, in which a grace period of 1 s ended. It filled the order before it canceled it.
- **Cause:** A new leader accepted orders at once, and looked for expired leases afterwards.
- **Fix:** A node that has seen no leader of a partition for 1 s, or none since its start, accepts no request as its leader until it has scanned the sessions and proposed the due cancels. An ordinary failover does not wait, because a scan of many sessions would exceed its bound. Cost: such a return takes about 20 ms longer, and about 1 s if the node has just started and a protected session has no lease.
- **Test:** `cancels_before_a_partition_that_returns_from_an_outage_accepts_an_order` in `crates/lotus-sim/src/tests/disconnect.rs`.
