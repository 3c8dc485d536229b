# A node that returned after healing stayed unready beside another dead node

- **Found by:** the independent test of the consensus area.
- **Symptom:** `/ready` answered 503 for as long as the other node was down.
- **Cause:** The control group had removed the node's vote, and kept its replica as retiring until a move that needed the dead node had ended. A leader sends a nonmember nothing, so the replica stayed in Recovery, and its own log still made it a voter.
- **Fix:** A replica that has no vote in its completed round and is no target voter counts as a learner, for which `/ready` does not wait. That also covers a partition's retiring replica. The planner [no longer starts that move](two_failures_stop_control_group.md).
- **Test:** `counts_as_a_learner_if_it_returns_after_its_removal`.
