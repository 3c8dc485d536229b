# A node that was not emptied after a forced recovery looked healthy, and could join with discarded entries

- **Found by** the independent test of the operator's tools, as a lead. The manual requires emptying such a node.
- **Symptom.** If healing had moved its replica, nothing reported the node, and it deleted the files with the lost trades. A later drain towards it waited until its timeout, and showed the replica as `joining`.
  After a second forced recovery it exited with "committed entries differ". In the reproduction it did worse: it became a voter whose archive continued the discarded history with the new one.
- **Cause.** A replica compared its commit index only with the latest forced recovery, and a catch-up compares no entries. A tombstone compared nothing.
- **Fix.**
  - A catch-up across a forced recovery first reads the replica's last committed entry from the leader, or from the peer that it copies from. Equal positions imply equal prefixes. Otherwise the replica is `diverged`, and stores nothing.
    The step only adds a refusal, so it cannot weaken Recovery. A source whose own fork is older proves nothing, and merely ends the catch-up.
  - Nodes keep the first entry of every fork in their gossip, now also for the control group. That decides if the leader's archive lacks the entry, and for a tombstone, which then keeps its files.
  - `lotus status` warns of the node and shows `diverged`. `drain`, `remove` and `replace` fail at once with the remedy, and can be repeated after it.
  - The replica is not emptied automatically, because it may hold the only record of the lost trades.
  - The cost is one round trip in such a catch-up, and one gossip message. A divergence stays unnoticed only if the leader lacks that entry and no node has the fork's start, as for one under an earlier release, and a later forced recovery has followed.
- **Tests.** `excludes_a_returning_replica_whose_entries_the_earlier_of_two_overrides_discarded` and `reports_and_keeps_a_tombstone_whose_entries_an_override_discarded` in `lotus-replication`,
  and `fails_a_move_only_beside_a_diverged_replica` in `lotus-admin`.
