# Version 1 clients were not told of a broken trade

**Found by.** The independent test of the admitted area.

**Symptom.** A session and a drop copy got only an empty `MassCanceled`, and kept the fill.

**Cause.** Version 1 has no message for a break, and nothing else told the client.

**Fix.** After the placeholder, a session, drop copy or feed port subscriber gets a `Logout` whose text names the trade. In
a replay this happens only once (`version_1_replay_hides_trade_break`), or a client that replays its day could never stay. The
reason is `Move`: a permanent one would stop a program that has resting orders, and the other temporary ones start cancel on
disconnect. No message can make an unchanged program reverse the fill, so the operator is still told to contact the member. The
cost is one reconnection per break.

**Test.** `logs_out_version_1_at_a_live_break_and_logs_its_replays_once` in
`crates/lotus/tests/members/quickfix/broken_trades.rs`.
