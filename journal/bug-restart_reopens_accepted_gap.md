# A restart beside a dead replica makes an accepted loss count as missing again

Status: open

- **Found by** the review of [an earlier fix](bug-healing_reopens_accepted_gap.md), and shown in the group simulation.
- **Symptom.** A partition has a lost gap and a dead replica that is still listed. If the second of the others restarts before the first has learned of the loss again, the gap is `missing`, which blocks
  backups and replays until that node is started or removed. The manual says that it stays `lost` until retention removes it. Trading continues.
  After a simultaneous restart the partition waits for the third replica anyway, and then counts the gap as lost.
- **Cause.** Only memory holds which nodes lack the gap.
- **No fix was built.** The answers must be stored with the archive, and be void after a restore, a forced recovery or a start from an old disk. A wrong entry would
  give up history that the dead node holds. That is a change of Recovery, and there was no time for the simulations that it needs.
- **Test.** `known_issue_restart_reopens_accepted_gap` in `crates/lotus-replication/src/simulation/tests/retention.rs`. It passes with a pause between the restarts.
