# An isolated partition uncrossed the orders of a session that had left

- **Found by:** the independent test of the sessions area.
- **Symptom:** A partition kept its quorum on the minority side of a cut, and opened 10 s after a grace period of 1 s had ended.
- **Cause:** An isolated node cancels nothing, because it misses the leases, but still made the scheduled transitions.
- **Fix:** After 1 s of isolation it waits like [a returning partition](returning_partition_trades_disconnected_orders.md), if any session has protected orders. It cannot tell a session that has left from one that is logged in on the other side. Cost: its transitions wait for the end of the cut.
- **Test:** `makes_no_transition_on_an_isolated_leader_while_a_session_has_protected_orders` in `crates/lotus-sim/src/tests/disconnect.rs`.
