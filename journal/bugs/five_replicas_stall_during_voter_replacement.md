# Three of five replicas accept no forced recovery during a demotion

Status: open

- **Found by** group seed 9100883095 in [the final check of 0.4.0](../final-check-0.4.0.md).
- **Symptom.** Two of five nodes are dead and a third has an empty disk. No survivor accepts the plain forced recovery, although they are a majority of the committed voters. The status offers only the recovery from a sole voter.
- **Cause.** The empty replica is blocked by the first dead node, so the leader appends an entry that removes its vote. The second node fails before that commits. The survivors are now two of four voters, and no quorum. These are three failures, so an operator is needed in any case. The simulated one sent only the plain command, because it had checked the quorum just before that entry.
- **Fix.** Open, and none was tried. Whether the product or the simulated operator should change is undecided.
- **Test.** `known_issue_five_replicas_stall_during_voter_replacement` in `lotus-replication` scripts the sequence, which the seed no longer produces.
