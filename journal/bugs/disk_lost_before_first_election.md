# A disk lost before the first election needs an operator

Status: open

- **Found by** the design of [the proof of loss](../proof-of-loss.md).
- **Symptom.** A new or restored cluster, one of whose disks is emptied before its first election, waits for `force-recovery`.
- **Cause.** Two initial disks beside an empty one are exactly what a cluster shows that has traded, lost one disk, and had two reinstalled from the `init` directory.
- **No safe fix exists.** After a reboot of all three machines, which erases the [records in their memory](../restart-without-everyone.md), a start can depend only on the disks and the cluster files. Compare two histories of nodes A, B and C. In the first, C's disk is emptied before any start. In the second, the cluster trades, C's disk is emptied, and those of A and B are installed again from the `init` directory. Both end with that reboot and the same bytes on every node, including the stored committed positions, so a rule that starts the first also starts the second, without its acknowledged orders. An extra round before the first election changes neither end state. Anything that an operator adds to tell them apart is what exists: copying C's initial directory again, or a forced recovery, which loses nothing here.
  - The attempt is to stop counting initial disks as lost data. It reopens the loss that the second test below shows.
- **Tests.** `known_issue_disk_lost_before_first_election` is an expected failure. `counts_the_disk_from_cluster_creation_as_lost_data` shows the other case, which must wait.
