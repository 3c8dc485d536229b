# Open: `returning_sender_repeats_past_session_end`

- **Found by:** the independent test of the feed area.
- **Symptom:** A node that was down at the end of a day takes its MoldUDP64 line back in the next session, and then sends only the end of the past session for a second.
- **Cause:** crates/lotus-feed/src/mold/line.rs: `skip_backlog` calls `end_session` when the replica's catch-up passes the end of the day, however long ago that was. The replica is current a moment later, so the other node yields the line, and `send_packets` sends nothing but `session_end` for the rest of `SESSION_END_DURATION`.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/feed/returning_sender_repeats_past_session_end.py`, which is expected to fail.
