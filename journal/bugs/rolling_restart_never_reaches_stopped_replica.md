# `rolling-restart` waited for the stopped replica that it should repair

Status: fixed

- **Found by** the independent test of the matching area.
- **Symptom.** With a stopped replica on any node but the first, the command failed after its timeout, every time.
- **Cause.** It took the nodes in a fixed order, and a healthy node may not stop beside a stalled replica. Two nodes with stalled replicas of different partitions also waited for each other, in any order.
- **Fix.** While the next node cannot stop, a later one with a stalled replica goes first. Sorting once would miss a hanging replica, which takes 10 s to show. Such a node may stop beside another partition's stalled replica, if that partition has a ready one elsewhere.
- **Test.** `restarts_the_node_with_a_stopped_replica_first` and `restarts_nodes_whose_stopped_replicas_belong_to_different_partitions`. They use the fault `stop_replica`, because the defect in the independent script [is fixed](quote_protection_stops_all_replicas.md), so that script no longer runs.
