# A corrupt last write passed for a torn one

Status: open for a reverted sector; a fix exists and is not built

- **Found by** the independent test of the admitted area.
- **Symptom.** Two nodes were killed directly after a trade, and one bit of each one's last write was inverted. The partition traded on without the trade.
- **Cause.** An invalid frame counted as damage only if a later frame stated that it had been synced. One checksum covered a whole write, so it could not tell a missing sector from a corrupt one.
- **Fix.** A write to the log has one frame in each 512-byte sector, and ends with zeros. Whichever sectors it reaches, each holds valid frames, new or stale, or zeros. Anything else at the place of the next frame is damage, whatever its length. A start reuses no segment with an invalid sector, so old corruption of unused space is not blamed on a later write.
  - The first fix searched for one inverted bit that explains the checksum, and is removed. It had rejected checksums in each sector, because they assume atomic sectors. But a disk that tears a sector fails to read it, which was damage already, and the result is a wait, not a loss.
  - Counting every dropped tail as damage was rejected: the replicas write the same entry at the same time, so one power loss would stop healthy partitions.
  - Cost: 40 bytes in each sector, so a large write grows by 8%. The frame format is unchanged. Segments of formats 1 and 2 are not checked.
- **Second fix.** A synced sector that read as zeros still passed for an unwritten one. From format 4 on, segments are filled and padded with `0xc3`, so zeros are damage. `0xff` was rejected because erased flash reads as that. The same bytes are written as before.
- **Open for a reverted sector.** A sector that was synced under 100 ms before a crash reads as its exact earlier contents, on both nodes that have it, and no other node has the [committed position](old_disks_after_full_restart.md). In the present format, the same run with a power loss just before that write has the same disks, no acknowledgement, and must trade on.
  - A fix exists, and is not built because of its cost: store each entry twice, in different sectors of one write, which doubles the log's bytes. Against a whole reverted write it takes a second synced write, which doubles the disk's share of the latency.
  - An earlier proof claimed that no protocol can help, because a second write only becomes the new last one. A review refuted it. Both runs then boot with the first copy, and one answer is right in both: trade on with the order, since an unacknowledged order may commit.
  - Reverting every copy defeats that, and is [the loss to old disks](old_disks_lose_orders_unnoticed.md). The tester's script restores whole segments, so it shows that bug, and would fail with the fix too.
- **Tests.** `reports_each_sector_of_the_last_write_that_reads_as_erased`, `reports_corruption_of_any_length_in_each_sector_of_the_last_write`, `reports_no_damage_for_any_subset_of_a_write_to_a_recycled_segment` and `reuses_no_segment_with_a_corrupt_unused_sector` in `lotus-journal`.
