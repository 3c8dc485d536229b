# A node asked the peers that had shared its outage for their leases

- **Found by** the independent test of the core, after a cut of 7 of 16 nodes, and by that of cancel on disconnect, after a pause of a partition's three nodes (as `three_paused_nodes_copy_leases_too_late`).
- **Symptom.** In 5 to 10% of those faults, an overdue order was filled 1 to 1.5 s after the end.
- **Cause.** The node asked one peer after the other for a copy. One with the same outage does not answer, which costs 500 ms. After 1 s without a copy, the node restarted the timeouts and opened its gate.
- **Fix.** In the first second after an outage it asks all reachable nodes, and continues with the first that answers.
- **What that broke.** After a restart of the whole cluster, a leader sent the leases that it grants only to its voters, so a copy from another node restarted those timeouts. That could happen before too. They now go to every node.
- **Tests.** `cancels_before_a_partition_accepts_an_order_after_a_cut_of_many_nodes`, and `cancels_in_time_through_repeated_leader_changes_after_a_restart_of_the_cluster` for the granted leases, in `lotus-sim`.
