# A version 1 client that loses the logout of a replay is not told of its breaks

Status: open

**Found by.** A review of the fix of `version_1_disconnect_drops_break_notice`.

**Symptom.** A node sends a placeholder and its logout into a connection that has failed unnoticed. If the client resumes at the
same node, it gets the placeholders of the trades in that logout without their names. A client that stops between the two messages
misses the first name at any node. The node still warns the operator of each break that a session or drop copy meets.

**Cause.** A node names a trade once per login in replays, and version 1 does not acknowledge a logout.

**No complete fix exists.** A client that has lost all of a connection's output sends the same login as one that always starts at
one number. Naming the trade each time would lock the second out for ever. Naming it again whenever the starting number changes
would help in some cases; that was not built.

**Test.** `known_issue_lost_logout_hides_version_1_break` in `crates/lotus/tests/members/quickfix/broken_trades.rs`.
