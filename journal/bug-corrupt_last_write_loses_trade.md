# A corrupt last write passed for a torn one

Status: open

- **Found by** the independent test of the admitted area.
- **Symptom.** Two nodes were killed directly after a trade, and one bit of each one's last write was inverted. The partition traded on without the trade.
- **Cause.** An invalid frame counted as damage only if a later frame stated that it had been synced.
- **Fix.** After a clean stop, or 100 ms after the write, `log/end` reveals any corruption of it. Before that, a start reports damage if one inverted bit explains the checksum. It does not repair the bit: 1 in 2,000 torn writes of the largest size has such an explanation by chance, which costs a recovery from the peers but must not yield wrong entries. A sector that reads as zeros, or holds under 16 bytes of the frame, is exempt, because old contents often differ from such a sector in one bit. Each dropped write is logged.
- **What remains.** Other corruption of a write that completed under 100 ms before a crash, on both nodes that have it. The disk then holds what a power loss during that write can leave. Checksums in each sector would assume atomic sectors, without which one power loss stops healthy partitions. A second sync before each acknowledgement would double the disk's share of the latency.
- **Tests.** `reports_each_inverted_bit_of_the_last_write` and `drops_a_torn_write_that_differs_from_the_whole_one_in_one_bit` in `lotus-journal`. `known_issue_corrupt_last_write_loses_trade` shows what remains.
