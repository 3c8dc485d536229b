# `replace` waited for a second dead node

- **Found by:** the independent test of the consensus area.
- **Symptom:** With five replicas and two dead nodes, `lotus admin replace` printed "node 0 holds N replicas" until its timeout.
- **Cause:** A retiring replica stayed until every target voter was ready, including the other dead one.
- **Fix:** The replica of a dead or draining node is released once a majority of the target voters, and every one that is not dead, holds the whole history. The dead voter later copies from those. A running replica on an active node stays, since it is a further copy and nobody waits for it. The command no longer refuses to replace a dead node beside another while a majority runs.
- **Test:** `releases_a_dead_or_draining_replica_beside_a_dead_voter_if_a_majority_has_the_history`.
