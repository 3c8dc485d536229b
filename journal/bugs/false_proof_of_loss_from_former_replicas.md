# Former replicas proved a loss that had not happened

- **Found by** the independent test of the cluster area.
- **Symptom.** Three former replicas started on their `init` directories and linked with each other some milliseconds before the other nodes. The partition stopped as `loss_proven`, although two current replicas were intact.
- **Cause.** Three immediate rounds among the obsolete members proved the loss, or founded a second group. The one that was still a member then stopped the others.
- **Fix.** A restarted quorum [awaits the other nodes](old_disks_after_full_restart.md). A proof needs an answer from every target voter, and its last rounds are an election timeout apart, in which the layout and the current members arrive. A replica below its recovery target takes another's proof only through a round, whose configuration says whether the sender is a member.
  - Safety: a round that misses a witnessed position never completes, proven or not, so a later proof admits no election. The operator can force it in either state.
  - Letting a log that contains the position refute the proof was rejected: that refutes neither a second group nor a gateway's evidence.
  - Cost: a real loss shows as `probing` for about a second, or while a target voter is down.
- **Tests.** `proves_no_loss_among_former_voters_while_the_current_ones_are_unreachable`, with the planted bugs `ProveWithoutTargets` and `ProveAtOnce`. [Seeds](late_evidence_of_loss_ignored.md).
