# Healing never ended on slow disks

- **Found by** the independent test of the cluster area.
- **Symptom.** With syncs of 80 ms under load, or a slow disk on the new node alone, the new replica stayed `joining`.
- **Cause.** A standby stopped being caught up whenever an acknowledgement outlasted one tick, and only a caught-up learner was promoted.
- **Fix.** The limit is a tick or four [commits](drain_hangs_above_20_ms_commit.md), whichever is longer. A learner that is slower than its group is promoted once its lag has stayed within two further election timeouts for four.
  - Safety: lag only selects when a step starts. Each step still changes one voter, after the previous one has committed, and a nonvoter must have synced its own step.
  - Cost: a slow new voter can delay commits while a quorum depends on it.
- **Test.** `replaces_a_dead_voter_when_acknowledgements_outlast_a_tick`, with the planted bug `FixLagLimits`. [Seeds](late_evidence_of_loss_ignored.md).
