# The finalization stops the collection of a credit deficit

- **Found by** the independent test of the limits area.
- **Symptom.** A limit was lowered to 1,000 under version 4, after trades of 900. After the finalization the firm canceled an order in another partition, and 3 s later bought 500 there.
- **Cause.** That of [the missed raise](missed_raise_lets_trades_exceed_credit.md): a change of the rules version starts no `LimitCheck` either.
- **Fix.** The same, with the same cost and the same remaining interval.
- **Test.** `collects_a_deficit_from_before_the_finalization_from_a_peer_that_sends_no_check` in `crates/lotus-sim/src/tests/credit/limit_changes.rs`.
