# Two partitions that waited for a dead node's history blocked the healing of all others

- **Found by:** the independent test of the consensus area, by reading. The planner's model then showed it.
- **Symptom:** After a node's failure, its replacement got two replicas and no more.
- **Cause:** A node builds at most two replicas at a time. A backfill whose only source was the dead node counted as a build forever.
- **Fix:** A replica does not count once it votes, no replica of its group is complete, and every retiring one is dead.
- **Test:** `heals_other_groups_while_two_wait_for_the_history_of_the_dead_node`.
