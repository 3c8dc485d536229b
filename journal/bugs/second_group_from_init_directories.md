# Reinstalled founders traded as a second group

- **Found by** the independent test of the admitted area.
- **Symptom.** After a partition had moved to two joined nodes, the three founders started first on their `init` directories, or on old disks. They acknowledged a trade with an id in use.
- **Cause.** A round needs only the members that the disks show.
- **Fix.** A joined node in the cluster file proves that the control group has registered it. While the layout lacks such a node, the disks are older than the cluster, and no restarted quorum completes a round; `lotus status` names the node. Any peer with a newer layout ends the wait, so the listed node itself need not run. That peer also brings the committed positions. One rule so covers `init` directories and old disks, and it only delays rounds.
  - Old disks with old cluster files that reach no other node are identical to the earlier cluster, so nothing can stop them until [they meet it](second_group_entries_kept_by_replica.md).
  - Cost: `restore` refuses a cluster file with joined nodes.
- **Test.** `founds_no_second_group_on_disks_that_predate_a_node_of_the_cluster_file`, with the planted bug `IgnoreJoinedNodes`.
- **The remaining case** breaks no promise: the fault model names it, with old disks on all three former replicas.
