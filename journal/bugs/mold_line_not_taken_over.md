# No replica took over the MoldUDP64 line of a sender that was not current

**Found by.** The independent test of the feed area.

**Symptom.** While the disk of line A's sender hung or was full, the line had no packet.

**Cause.** Senders were chosen by the failure detector, but a sender is silent unless its replica is current.

**Fix.** A node with lines lists in its heartbeats the channels that were current within the last 500 ms, and the others choose
senders only among those. That delay outlasts an election. The leader's view of a standby's progress was rejected as the signal,
because it misses a rebuild and a delayed link. The cost is about a byte per channel in each heartbeat.

**Test.** `takes_over_the_mold_lines_of_senders_that_run_but_are_not_current` in `crates/lotus-sim/src/tests/stale_feed.rs`.
