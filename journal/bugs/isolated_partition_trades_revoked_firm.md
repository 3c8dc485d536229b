# A partition that returned before it reached the other nodes traded a revoked firm's order

- **Found by:** the independent test of the fixes in the market area.
- **Symptom:** two replicas reconnected only to each other, and uncrossed an order whose firm was revoked during their outage.
- **Cause:** a new leader waited only for the records that its node had, and for those of its peers only at the node's start.
- **Fix:** after an outage, a replica serves only once its node has the records that a majority of the control group's voters, or of
  all members, had after that outage. Each answer repeats the time of its query, so an earlier one does not count. An outage is a start
  of the node, or over 2 s in which it observes no leader of the partition, also because it is paused. The wait has no timeout.
  - *Invariant:* a returning partition follows every change that half of the members and a majority of the voters have, because either
    majority includes one of those nodes. It needs no leader of the control group, and a failover needs no other node.
  - *What no design can add:* a partition that is cut off and keeps its leader, or that returns among most nodes while a quorum of the
    control group is on the other side, observes the same as if that side were dead. It must then trade (P3). The command does not
    confirm such a change: it fails, and names the partitions in which the change is not in effect.
  - *Rejected:* waiting for the control group, which breaks P3; and the test for isolation, which two replicas pass when there are few
    partitions.
  - *Cost:* one round trip after an outage. A partition that returns with neither majority waits, and shows as `standby`.
- **Test:** `uncrosses_no_order_of_a_firm_that_was_revoked_during_an_outage` in `lotus-sim`. Also
  `fails_over_without_a_majority_of_the_nodes_or_of_the_control_group`.
