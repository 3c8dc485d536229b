# A returning gateway made every replica `diverged`

- **Found by** the independent test of durability. [Storing the committed positions](old_disks_after_full_restart.md) had exposed it.
- **Symptom.** A second forced recovery started from a disk that predated the first. A gateway that had been stopped meanwhile returned, all replicas became `diverged`, and no override applied. Its control records also undid a later revocation.
- **Cause.** An override derived its fork count from the surviving disk, so the discarded history had the higher count. A replica took any position with a higher count for proof that its own log was discarded.
- **Fix.** An override's fork count is the median wall time in seconds since 2026, and at least one more than that of every term and position that the replica knows. The later override therefore ranks higher, whichever disks it starts from. The returning node's positions are void, and its records fall in the versions that the override has skipped.
  - Safety: the term only becomes higher than before, which Raft always allows. The group seeds contain no override, so scripted tests cover this.
  - The first fix only made a replica stop as `loss_proven` instead of withdrawing, so that another override applied. It stays for [clocks that are behind the earlier override](generation_after_clock_goes_back.md). Ignoring the position was rejected, because old disks from before a real override look the same.
  - A restore still adds 1: it has a new cluster id, so no node of the lost history can meet it.
  - Cost: terms exceed 2^53 after an override, so a JSON reader that uses floats rounds them, and `lotus_partition_term` has only their lower 32 bits. Control versions start at the fork count times 2^23, not 2^32, to stay exact.
- **Tests.** `keeps_a_revocation_and_serves_when_a_gateway_returns_from_an_earlier_override` in `lotus-sim`. In the group simulation, `ignores_evidence_from_an_earlier_override_that_its_disks_predate` (planted bug `IgnoreOverrideTime`) and `can_be_forced_after_evidence_from_an_override_that_its_disks_predate` (`DivergeOnAnyFork`).
