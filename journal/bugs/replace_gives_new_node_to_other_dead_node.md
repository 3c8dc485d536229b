# `replace` gave its new node the replicas of another dead node

- **Found by:** the independent test of the changes of voters.
- **Symptom:** With five replicas and two dead nodes, the command added its node and was then refused, unless the operator had named the node that healing took first.
- **Cause:** The old node was drained only after the new one had started, and the planner chose between two dead voters by their order.
- **Fix:** If the old node is one of several dead voters, the command marks it as draining before the new node starts, and the planner replaces a draining dead voter first.
- **Test:** `gives_a_new_node_the_replicas_of_the_dead_node_that_is_draining`.
