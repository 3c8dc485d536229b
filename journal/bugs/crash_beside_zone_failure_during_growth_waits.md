# Crashed processes wait for a dead zone during the step to five voters

Status: fixed

- **Found by:** the independent test of the changes of voters.
- **Symptom:** All processes are killed within about one sync after the leader has appended the joint configuration, and one zone stays down. The three intact replicas wait for it, or for `resume-without`. Nothing is lost.
- **Cause:** Resuming needs holders that are a quorum of the joint configuration, which includes a new voter. That holds no id before it has stored its promotion.
- **Fix:** While two nonvoters stand beside three voters, all five exchange ids, and the leader stays in that step for a whole tick after its commit. That step exists only from cluster version 5. No message or record changes.
- **Argument:** An id must be gone once a later lineage has completed a round without its holder's answer. Between voters, a committed demotion precedes that. A nonvoter can be skipped on a removal that never commits, so two rules cover an id whose owner or holder has no vote:
  - It is learned only while the holder's last configuration and last term have committed. A later round therefore finds a log with that step and that term.
  - A new term, a truncation or a catch-up before the promotion drops it.

  Take the holder with the most recent log of a resuming quorum; that log has every entry which committed before the other round. If the round used a removal of a later term, that term's first entry had committed, and the holder has dropped the id.
  If the removal is of the same term, it precedes any promotion in the one leader's log. The holder has then seen it, or its log still ends with the two nonvoters. In that case the quorum has two of the three voters, and the round had the answer of one of them.
- **Cost:** Growth takes one or two ticks longer, with the tolerance of three voters. If the ids need longer than a tick, as over a cut link, the wait remains, as it does for any voter that has just rebooted.
- **The cluster simulation** had counted a group as having five voters once its target had, and its learners had caught up. Seed 208 then stopped two of three voters within that tick. Its check for health now also requires that the leader has committed the target.
- **Rejected:** A quorum of the first three is not enough, because the other three can have left the joint configuration and removed those two. Rounds that also await a nonvoter until its removal has committed would wait for a dead node after a power loss during shrinking.
  Waiting for a report of all ids would stop the growth while two standbys cannot reach each other.
- **Model:** `restart_model.rs` has both sides of the joint step. Two longer logs, in one of which the nonvoter leaves and returns, passed once with 26 and 2 million states, and are too slow to keep. The model has no terms, so the second rule rests on the argument, a unit test and the group simulation.
- **Tests:** `resumes_after_all_processes_crash_beside_a_failed_zone_at_every_step_to_five_voters` and `keeps_a_nonvoting_holder_only_until_a_new_term_or_a_truncation_precedes_its_promotion`.
