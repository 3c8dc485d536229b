# Two failed nodes of five stopped the control group

- **Found by:** the independent test of the consensus area.
- **Symptom:** With five replicas and two nodes down, the partitions traded, but no login could be revoked.
- **Cause:** The planner shrank the group to three target voters, of which one was dead and alone in its zone. It never grew the group beside that voter.
- **Fix:** It shrinks to no target with a dead voter while other dead voters can fill five, and it grows beside an irreplaceable voter. The same mistake had a second form: with five replicas on five nodes, one dead or drained node reduced the group to three voters, which two other failures stopped until some seconds after that node's return. A node that keeps its partitions now keeps its vote, unless another node can take it.
- **Failed attempt:** Preferring every usable node to the voters of a dead zone also moved a vote out of that zone, which `waits_for_a_zone_unless_another_zone_is_free` forbids.
- **Tests:** `keeps_five_control_voters_if_three_would_include_a_dead_node`, `grows_the_control_group_beside_a_dead_voter_that_is_alone_in_its_zone` and `keeps_the_control_vote_of_a_dead_or_drained_node_that_keeps_its_partitions`.
