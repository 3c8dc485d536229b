# A new replica copied a discarded history from a node that was cut off

- **Found by** a review of what survives a forced recovery, and reproduced in the group simulation.
- **Symptom.** An abandoned voter kept running, and reached an emptied node but not the survivor. That node archived its discarded snapshot and entries.
- **Cause.** A transfer prefers a ready standby to the leader, and accepted chunks of any term.
- **Fix.** Each chunk states the source's last committed position, which adds a field to the peer protocol. Until it has committed the fork, a replica catches up only from the peer that it follows, and from those that have committed it. Afterwards it also accepts a source whose commit precedes the forced range. Refusing a chunk adds no entry to any log.
  - A first attempt compared the source's term. The abandoned voter learned the new term from a refused pre-vote.
  - A second attempt also applied the first rule while the group needed the replica for a quorum. No source can commit the fork then, and group seeds 7000000987 and 7000012646 stalled. In that case only the known starts of forks exclude a source.
  - A refused source counts as having answered, so that two lagging replicas do not wait for each other. It either lacks the replica's unconfirmed entries or holds a second copy.
  - Cost: a source that has committed part of the forced range fills no gap until it has committed the fork.
- **Test.** `copies_nothing_from_a_running_replica_of_the_discarded_history`, with the planted bug `CopyDiscardedHistory`.
