# Dozens of trade breaks kept a version 1 session from trading

**Found by.** The independent test of the clients and connectors.

**Symptom.** After 60 breaks, `lotus order new` and `lotus order kill-switch engage` of 0.1.0 timed out after 10 s.

**Cause.** The fix of `version_1_replay_hides_trade_break` ended a replay at each break, and each login waited for a backoff of
up to 500 ms.

**Fix.** One logout names several trades, on the order port and the feed port. A node's first logout in a replay is still sent
with the placeholder's chunk. If another is needed within 10 s, it waits for 1.1 s, a full text of 512 bytes or a live break,
and the replay continues meanwhile. Two designs were rejected: one logout per chunk does not help if the breaks are over 128
reports apart, and one at the end of the replay can be lost for as long as any partition is down.

**Cost.** The delay caused `version_1_logout_drops_break_notice` and `version_1_disconnect_drops_break_notice`. A replay still
costs one logout per node, and one per 15 to 60 breaks.

**Test.** `names_each_break_of_a_replay_to_version_1_once_with_few_logouts` in
`crates/lotus/tests/members/quickfix/broken_trades.rs`. It replaces a test that required one logout for each break, and still
requires that each trade is named exactly once.
