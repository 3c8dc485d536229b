# A corrupt last write passed for a torn one

Status: open for several reverted sectors of one write, for which no fix exists without a second synced write

- **Found by** the independent test of the admitted area.
- **Symptom.** Two nodes were killed directly after a trade, and one bit of each one's last write was inverted. The partition traded on without the trade.
- **Cause.** An invalid frame counted as damage only if a later frame stated that it had been synced. One checksum covered a whole write, so it could not tell a missing sector from a corrupt one.
- **Fix.** A write to the log has one frame in each 512-byte sector, and ends with zeros. Whichever sectors it reaches, each holds valid frames, new or stale, or zeros. Anything else at the place of the next frame is damage, whatever its length. A start reuses no segment with an invalid sector, so old corruption of unused space is not blamed on a later write.
  - The first fix searched for one inverted bit that explains the checksum, and is removed. It had rejected checksums in each sector, because they assume atomic sectors. But a disk that tears a sector fails to read it, which was damage already, and the result is a wait, not a loss.
  - Counting every dropped tail as damage was rejected: the replicas write the same entry at the same time, so one power loss would stop healthy partitions.
  - Cost: 40 bytes in each sector, so a large write grows by 8%. The frame format is unchanged. Segments of formats 1 and 2 are not checked.
- **Second fix.** A synced sector that read as zeros still passed for an unwritten one. From format 4 on, segments are filled and padded with `0xc3`, so zeros are damage. `0xff` was rejected because erased flash reads as that. The same bytes are written as before.
- **Third fix, for one reverted sector.** A sector that was synced under 100 ms before a crash, and read as its exact earlier contents, passed for one that an interrupted write had missed. Each synced write now ends with a parity frame, the XOR of its sectors' payloads, and a start restores one missing sector from it. That is right in both cases, because an unacknowledged order may commit.
  - A review had proposed storing each entry twice in the write, which doubles the log's bytes. Parity covers the same single sector with 512 bytes for each write, and below 3,304 bytes of payload those replace padding.
  - The frame has the segment number 0, so 0.4.0 takes it for a stale frame, and it needs no version.
  - Cost: no sync. Encoding a write of 200 bytes takes 99 ns instead of 72, one of 3,000 bytes 376 instead of 245, and one of 64 KiB 12.8 µs instead of 8.4, in a loop on one core. That is about 1 ns for each request. One large write in eight takes another block.
- **No fix exists for a whole write, unless a commit has two.** Node C is down. In the first run, A and B lose power just before they write a trade. In the second they sync and acknowledge it, lose power within 100 ms, and both writes read as their earlier contents, as the tester's script arranges and as a disk with 4 KiB sectors would lose them. All three nodes then have the same bytes. The first run must trade on, and the second must wait.
  - A second synced write before each acknowledgement would separate them, and double the disk's share of the latency. Reverting both is [the loss to old disks](old_disks_lose_orders_unnoticed.md).
- **Tests.** `completes_a_last_write_of_which_one_sector_reads_as_its_earlier_contents`, `reports_each_sector_of_the_last_write_that_reads_as_erased`, `reports_corruption_of_any_length_in_each_sector_of_the_last_write`, `reports_no_damage_for_any_subset_of_a_write_to_a_recycled_segment` and `reuses_no_segment_with_a_corrupt_unused_sector` in `lotus-journal`.

## An earlier reading

Verdict: holds in part.

- For one synced write before each acknowledgement, the argument holds, also for two or more sectors of a longer write: the first run then loses power during that write, and must trade on. More parity only raises the count. A record that is written ahead, or beside the entry in the same sync, is equal in both runs.
- The loss of only the *last* write has the fix that is named above, a second sync. It moves the bound from one reverted write to two, for a sync on every commit, and was not built.
- What no design survives: two disks that revert everything that they have synced since the order arrived.

## A second write, built and measured

No form avoids a second write. If an acknowledgement needs only one write on each disk, reverting it leaves the bytes of a power loss before it. A record that is written ahead is in both runs, and treating it as damage would stop every partition after a power cut under load.
The commit "Prototype three forms of a second write before each acknowledgement" has the three that remain, and the next one removes them. `lotus bench` ran three nodes with 3,000 requests/s on one shared, busy disk, four times each in turn, with no violation.

| Form | Median response in each run, ms | The tester's script |
|---|---|---|
| One write, as today | 1.68, 0.76, 1.05, 0.89 | loses the trade |
| A copy in the next block, written concurrently | 1.27, 1.31, 1.32, 1.94 | loses the trade |
| Then an empty frame that states the synced position | 1.43, 1.64, 2.44, 1.72 | loses the trade |
| Then the update of `log/end` | 2.12, 2.27, 3.80, 2.36 | cannot set up its case, because it requires that file to be unchanged |

Without that requirement, the last form makes the partition wait, and for the right reason: the marker is beyond the log. If the script also reverts the marker, the trade is lost again.
The first two forms fail because the script reverts everything in the segment since the order arrived, which is what a disk with a volatile cache does.

**None was kept.** They add about 35%, 75% and 140% to the median of every acknowledgement, and each only changes the number of writes that two disks must revert from one to two, within about a millisecond. A disk that ignores a sync loses both.

## Second reading

Verdict: holds in part.

- It holds for one write before each acknowledgement, and for any design if two disks revert everything since the order arrived. The fault model excludes such disks.
- The bug as it is listed, the loss of the last write alone, has a fix. The last prototype made the partition wait. It was dropped for its 140% of latency, so the bug is open by a decision on cost, and not by a proof.
