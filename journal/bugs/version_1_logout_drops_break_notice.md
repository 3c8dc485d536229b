# A version 1 client that left after its replay was not told of a break

**Found by.** The independent test of the replays.

**Symptom.** It got a placeholder and `ReplayComplete`, and logged out 0.5 s later. No logout ever named the trade.

**Cause.** The fix of `broken_trades_lock_out_version_1_session` delayed a repeated notice by 1.1 s, and any other end of the
connection dropped it.

**Fix.** No replay completes without its notice. A session gets no `ReplayComplete` while one is pending, and is logged out before
any report that would have followed it. A logout at each `ReplayComplete` would lock out a session with breaks in many partitions.
The feed port sends the notice when its replays have ended, or one is rejected or replaced. A logout for any other reason names the trades too.
A connection that is lost within a replay could still lose the names of its last 1.1 s: see `version_1_disconnect_drops_break_notice`.

**Test.** `names_each_break_of_a_replay_to_version_1_once_with_few_logouts` in
`crates/lotus/tests/members/quickfix/broken_trades.rs`, and `names_a_replayed_break_in_a_logout_that_the_client_has_requested` in
`crates/lotus-access/src/connection.rs`.
