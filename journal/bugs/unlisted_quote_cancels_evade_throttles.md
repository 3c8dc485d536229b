# Cancels of quotes in an unlisted symbol had no rate limit

- **Found by:** the independent test of the access area.
- **Symptom:** A FIX session had 100,000 of them journaled in a second.
- **Cause:** The gateway left them to the leader, which charged and limited only single cancels in an unlisted symbol.
- **Fix:** `RateClass::NoOpAllowance` names every request that no gateway counts. Each rejection of one is charged, and one in an unlisted symbol never counts as having an effect.
- **Test:** `charges_and_limits_every_unthrottled_request_in_an_unlisted_symbol` in `crates/lotus-partition/src/allowances/tests.rs`.
