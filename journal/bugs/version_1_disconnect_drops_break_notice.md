# A version 1 client that lost its connection in a replay was not told of a break

**Found by.** A review of the fix of `version_1_logout_drops_break_notice`, which the independent test of the replays found.

**Symptom.** Within 10 s of a node's previous notice, a client got placeholders up to 1.1 s before the logout that named their
trades. If its connection ended in between, it resumed after them, and no node named them.

**Cause.** The fix of `broken_trades_lock_out_version_1_session` delayed the logout but not the placeholders.

**Fix.** The placeholder of an unnamed trade is sent only directly before its logout. Until then the connection's replays read on
to collect names, but send nothing, and channel heartbeats give the number that the client has reached. The next login gets the
rest. This needs no state, so it also holds if the node crashes or the client moves. Two designs were rejected. Remembering the
unsent names helps only at the same process. Buffering the output until the logout leaves the time in which the client reads it.

**Cost.** A replay pauses for up to 1.1 s, and that part is read twice. A logout can name a trade before its placeholder, or even
its execution, has arrived, and another node can name it again. `lost_logout_hides_version_1_break` remains.

**Test.** `names_each_break_of_a_replay_to_version_1_once_with_few_logouts` in
`crates/lotus/tests/members/quickfix/broken_trades.rs`.
