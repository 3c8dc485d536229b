# A version 1 client that loses the logout of a replay is not told of its breaks

Status: open

**Found by.** A review of the fix of `version_1_disconnect_drops_break_notice`.

**Symptom.** A node sends a placeholder and its logout into a connection that has failed unnoticed. If the client resumes at the
same node, it gets the placeholders of the trades in that logout without their names. A client that stops between the two messages
misses the first name at any node. The node still warns the operator of each break that a session or drop copy meets.

**Cause.** A node names a trade once per login in replays, and version 1 does not acknowledge a logout.

**Partial fix.** A node remembers where the replay of each logout started. If a replay from a higher number reaches that logout's
placeholder, the client has resumed without it, and the whole logout is repeated. Each repetition needs a higher start, so nobody is
locked out. The placeholders of its other trades repeat nothing, or a client that has read the logout would get one per break again.
Cost: one more reconnection for a program that replays a break from a higher number on purpose.

**No complete fix exists.** A client that has lost all of a connection's output sends the same login as one that always starts at
one number. Naming the trade each time would lock the second out for ever. Likewise, a client that has lost only the logout
sends the same login as one that has read it.

**Tests.** `names_a_break_again_to_a_version_1_client_that_resumes_before_its_placeholder` and
`known_issue_lost_logout_hides_version_1_break` in `crates/lotus/tests/members/quickfix/broken_trades.rs`, and
`repeats_all_names_of_a_logout_only_if_a_client_resumes_before_its_placeholder` in `lotus-access`.
