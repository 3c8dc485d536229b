# Open: `returning_partition_uses_withdrawn_credit`

- **Found by:** reading the fix of [missed_raise_lets_trades_exceed_credit](missed_raise_lets_trades_exceed_credit.md); the script then showed it in 2 of 2 runs.
- **Symptom:** For about 200 ms after its return, a partition that has missed a temporary raise of a credit limit lets the firm trade past the limit.
- **Cause:** the returning partition sees no change of the limit, so it uses its share until the other asks again for its deficit (`refill_credit` in crates/lotus-partition/src/credit/requests.rs).
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/limits/returning_partition_uses_withdrawn_credit.py`, which is expected to fail.
