# A returning gateway made every replica `diverged`

Status: open

- **Found by** the independent test of durability. [Storing the committed positions](bug-old_disks_after_full_restart.md) had exposed it.
- **Symptom.** A second forced recovery started from a disk that predated the first. A gateway that had been stopped meanwhile returned, all replicas became `diverged`, and no override applied.
- **Cause.** An override derives its fork count from the surviving disk, so the discarded history had the higher count. A replica took any position with a higher count for proof that its own log was discarded.
- **Fix.** A replica withdraws only for a fork count that a member has passed on in its term. A witness's position alone stops the group as `loss_proven`. Both overrides then exceed that position's count, and keep every entry. Safety: the replica neither votes nor serves in either state.
  - Ignoring the position was rejected, because old disks from before a real override look the same.
- **What remains.** The partition stops until a further `force-recovery`. The gateway's control records still rank higher, so they can undo reference changes made since the second recovery; repeat those. Both need fork counts that increase across recoveries from old disks.
- **Test.** `can_be_forced_after_evidence_from_an_override_that_its_disks_predate`, with the planted bug `DivergeOnAnyFork`.
