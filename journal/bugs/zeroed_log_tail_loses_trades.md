# A zeroed end of the log passed for unwritten space

- **Found by** the independent test of the admitted area.
- **Symptom.** Two nodes stopped cleanly while the third was down, and the last 400 KiB of their logs then read as zeros. The partition traded on with 50 of 100 trades, and no node reported damage.
- **Cause.** Only later frames stated the synced position, so a loss of the end removed its own evidence.
- **Fix.** The file `log/end` states the synced position. A clean stop writes it, and so does a background job 100 ms after a sync. A log that ends before it is damaged, also if its active segment was replaced by a spare or an earlier copy. The file names its stream by the first segment, because positions restart at each start. It is overwritten in place: a replacement by renaming would commit the file system's metadata twice, and needs free space. A torn or missing file proves nothing, so earlier releases' directories open as before.
- **Cost.** Up to ten small syncs a second, off the order path. After a crash the last 100 ms have no such evidence (`corrupt_last_write_loses_trade.md`).
- **Tests.** `reports_a_zeroed_tail_after_a_clean_stop` and `reports_a_zeroed_tail_that_was_synced_100_ms_before_a_crash` in `lotus-journal`. Its crash fuzzer shows that no power loss is taken for damage.
