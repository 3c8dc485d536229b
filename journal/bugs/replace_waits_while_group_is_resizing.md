# `replace` waited without a cause while a second dead node had yet to get or lose its vote

- **Found by:** the independent test of the changes of voters.
- **Symptom:** The command said only "node 0 holds 2 replicas" until its timeout: after three of five machines were lost, or if two nodes died during a change of `replicas`.
- **Cause:** A retiring replica [is released](replace_waits_beside_second_dead_node.md) only once its group has settled, and a dead target voter without a vote prevents that.
- **Fix:** A leader also reports a move as settled if every member is a target voter and one that has yet to join is suspected. That ends the case after a forced recovery.
- **Second fix, for growth.** The old replica still voted, and only the second dead node could take its vote. A leader now removes one of five voters if its node is draining and unreachable, and so is every possible successor. The other four need three votes,
  as the five did, and the step is an ordinary removal of one voter. Without the condition on draining, a zone failure during a move for balance would leave four voters after the zone's return.
- **Third fix, for shrinking.** A dead target voter keeps a running surplus replica in the group, and retiring replicas are released together. The planner now makes that replica a target voter again, until the dead draining one is released, and then resumes the shrinking.
  Releasing one replica alone was rejected, because it needs another kind of layout change and so a cluster version.
- **Tests:** `ends_a_move_beside_a_dead_new_voter_only_if_no_retiring_replica_is_a_member`, `removes_a_dead_draining_voter_during_growth_although_only_a_dead_node_could_take_its_vote` and `releases_a_dead_draining_replica_of_a_shrinking_group_that_keeps_a_dead_voter`.
