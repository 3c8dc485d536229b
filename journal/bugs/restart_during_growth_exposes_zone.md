# A restart during `set replicas=5` left four voters for a whole backfill

- **Found by:** the independent test of the consensus area.
- **Symptom:** A zone's loss then stopped the partition.
- **Cause:** The leader promoted the fourth voter while any voter was unavailable, and the fifth then waited for its whole history.
- **Fix:** A fourth vote tolerates no further failure, so it waits for the fifth whenever a second learner is reachable. Beside four voters, the fifth joins as soon as it can vote. Both rules change only what a leader proposes, and apply in every version.
- **Tests:** `keeps_three_voters_through_a_restart_while_the_fifth_replica_catches_up` and `gives_four_voters_a_fifth_that_can_only_vote`.
