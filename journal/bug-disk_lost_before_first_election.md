# A disk lost before the first election needs an operator

Status: open

- **Found by** the design of [the proof of loss](proof-of-loss.md).
- **Symptom.** A new or restored cluster, one of whose disks is emptied before its first election, waits for `force-recovery`.
- **Cause.** Two initial disks beside an empty one are exactly what a cluster shows that has traded, lost one disk, and had two reinstalled from the `init` directory.
- **Not fixed.** No change was tried. The stored committed positions do not separate the two cases on three nodes, because they are on the same disks. Starting would trade the safety of acknowledged orders for availability. The operator can copy the node's initial directory again, or force the recovery, which loses nothing here.
- **Tests.** `known_issue_disk_lost_before_first_election` is an expected failure. `counts_the_disk_from_cluster_creation_as_lost_data` shows the other case, which must wait.
