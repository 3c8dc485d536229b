# Open: `stalled_feed_thread_keeps_mold_line`

- **Found by:** the independent test of the feed area.
- **Symptom:** While the feed thread of a line's sender is stalled, no replica takes over its MoldUDP64 line.
- **Cause:** crates/lotus-feed/src/link.rs, `FeedPublisher::send_report`: the scheduler calls `set_published_groups` from the replica's state alone, and never checks that the feed thread takes its reports. An overflow of the queue does not end the claim either, because `update_publication` appends a new `Reset` before each report.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/feed/stalled_feed_thread_keeps_mold_line.py`, which is expected to fail.
