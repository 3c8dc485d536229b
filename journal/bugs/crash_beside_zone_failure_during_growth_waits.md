# Crashed processes wait for a dead zone during the step to five voters

Status: open

- **Found by:** the independent test of the changes of voters.
- **Symptom:** All processes are killed within about one sync after the leader has appended the joint configuration, and one zone stays down. The three intact replicas wait for it, or for `resume-without`. Nothing is lost.
- **Cause:** Resuming needs holders that are a quorum of the joint configuration, which includes a new voter. That holds no id before it has stored its promotion.
- **Rejected:** A quorum of the first three is not enough, because the other three can have left the joint configuration and removed those two. Letting nonvoters hold ids is not safe by the present argument: a demotion has committed before a round can skip a replica, but a removal need not have.
- **Test:** `known_issue_crash_beside_zone_failure_during_growth_waits` in `lotus-replication`.
