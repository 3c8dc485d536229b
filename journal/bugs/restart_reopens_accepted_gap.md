# A restart beside a dead replica makes an accepted loss count as missing again

- **Found by** the review of [an earlier fix](healing_reopens_accepted_gap.md), and shown in the group simulation.
- **Symptom.** A partition has a lost gap and a dead replica that is still listed. If the second of the others restarts before the first has learned of the loss again, the gap is `missing`, which blocks
  backups and replays until that node is started or removed. The manual says that it stays `lost` until retention removes it. Trading continues.
  After a simultaneous restart the partition waits for the third replica anyway, and then counts the gap as lost.
- **Cause.** Only memory held which nodes lack the gap.
- **Fix.** Once a gap is lost, the archive stores its range and those nodes in the name of an empty file. A restarted replica uses that record as it would have used its memory.
  - It first asks every reachable peer again, and one of them must confirm the gap. A voter or retiring node that the record does not name is still awaited.
  - The record counts only for a gap with exactly its range, and is removed when that gap changes. A gap that is filled and then reappears therefore awaits a dead holder.
  - It states that no node held the entries, which a forced recovery or an old disk of this node does not change. A replica whose own indexes a forced recovery reuses is `diverged`. Backups omit the file.
  - The cost is one new kind of file in format 3. If a full disk refuses it, only memory has the record.
- **Tests.** `remembers_a_lost_gap_through_immediate_restarts_beside_a_dead_replica`, `remembers_a_lost_gap_through_a_power_loss_and_a_forced_recovery` and
  `awaits_a_dead_holder_of_a_gap_that_has_been_lost_and_filled_before` in `lotus-replication`.
