# Readers of large snapshots evicted each other without end

**Found by.** The independent test of the feed area.

**Symptom.** Twelve firms that read a snapshot of 43 MB completed none in 170 attempts.

**Cause.** Above the memory limit the oldest result was dropped, which was the nearest to completion. The retry of its reader
dropped the next.

**Fix.** The newest results are dropped first. If even the oldest would have to go, the new one is refused instead, unless the
oldest is read at under 1 MiB/s. Waiting for memory was rejected, because slow readers would block everyone. So was sharing an
older result: it would omit acknowledged orders, and does not help readers of different partitions.

**Test.** `lets_every_retrying_reader_finish_when_their_results_exceed_the_memory_limit` in
`crates/lotus-feed/src/history/tasks.rs`. The test of the eviction order there now expects the newest.
