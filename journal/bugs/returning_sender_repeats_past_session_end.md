# A returning sender repeated the end of a past session

- **Found by:** the independent test of the feed area.
- **Symptom:** A node that was down at the end of a day takes its MoldUDP64 line back in the next session, and then sends only the end of the past session for a second.
- **Cause:** crates/lotus-feed/src/mold/line.rs: `skip_backlog` calls `end_session` when the replica's catch-up passes the end of the day, however long ago that was. The replica is current a moment later, so the other node yields the line, and `send_packets` sends nothing but `session_end` for the rest of `SESSION_END_DURATION`.
- **Fix:** a replica that has not been current for a second, or not since its start, forgets its session and continues at the live position, so it announces no end that its catch-up passes.
  The feed thread has no timestamps, which would tell an old end from a recent one.

  Cost: if a day ends in the instant at which every replica returns from such an outage, only a re-request or SoupBinTCP shows that end.
- **Test:** `announces_no_end_of_a_session_that_a_returning_replica_has_missed` in `crates/lotus-sim/src/tests/market_data.rs`.
