# A full restart erased the evidence against old disks

- **Found by** the independent test of the admitted area.
- **Symptom.** After a clean stop of all nodes, two replicas returned with old disks. An acknowledged trade was gone and its id was used again, although a fourth node had known of it.
- **Cause.** The committed positions were only in memory.
- **Fix.** Every node stores them in `committed-positions`, under its cluster id, once a second while they change and at a stop. An unreadable file is ignored. A round in which a quorum has restarted waits until every other node has sent its positions, or for four election timeouts after the first has. It never needs the control group.
  - Safety: the wait only delays a round, as a slow answer would.
  - Cost: one small synced write per second, a new peer message, and 2 s more for a full restart while a node is down. No evidence exists if every disk is old, or for commits that the gossip had not spread.
- **Tests.** `stops_on_the_stored_evidence_of_another_node_after_every_node_has_restarted` (planted bug `ForgetEvidence`) and `elects_no_leader_on_old_disks_before_the_evidence_of_other_nodes_has_arrived` (`SkipEvidenceWait`). A quarter of the [group seeds](late_evidence_of_loss_ignored.md) have the wait.
- **The cases without evidence** break no promise: the fault model names them, as a loss that old disks hide.
