# A version 1 client that loses the logout of a replay is not told of its breaks

Status: fixed

**Found by.** A review of the fix of `version_1_disconnect_drops_break_notice`.

**Symptom.** A node sends a placeholder and its logout into a connection that has failed unnoticed. If the client resumes at the
same node, it gets the placeholders of the trades in that logout without their names. A client that stops between the two messages
misses the first name at any node. The node still warns the operator of each break that a session or drop copy meets.

**Cause.** A node names a trade once per login in replays, and version 1 does not acknowledge a logout.

**Fix.** No text or placeholder can tell every client of version 1, so the venue no longer speaks it. Its logins get `UnsupportedVersion`,
and the `N` sessions and their lines are gone. Every remaining interface has a numbered message for a break.

**Tests.** `breaks_a_trade_once_and_tells_both_sides_and_the_market` and `reports_a_broken_trade_in_the_native_session` in `crates/lotus/tests/members`.
