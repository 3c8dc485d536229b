# `lotus journal` failed for an intact cluster with a node that never had a replica

- **Found by** the independent test of the recovery fixes.
- **Symptom.** With seven nodes and one partition, `journal verify` and `journal export` reported that nodes 5 and 6 had no data, and that acknowledged requests might be missing.
- **Cause.** Nodes without a replica were exempt only under a saved layout, and the initial layout is never saved.
- **Fix.** The initial layout is substituted before that check. If only the missing nodes knew of a later layout, the check of each group's newest configuration still fails for a missing majority. There is no cost.
- **Test.** `offline_tools_need_no_data_of_a_node_without_a_replica_in_the_initial_layout` in `crates/lotus/tests/members/storage/repair.rs`.
