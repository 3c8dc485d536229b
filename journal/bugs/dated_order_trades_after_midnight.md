# Open: `dated_order_trades_after_midnight`

- **Found by:** the independent test of the rules area.
- **Symptom:** Without a schedule, good-till-date orders still trade after midnight UTC of their `expire_date`.
- **Cause:** crates/lotus-partition/src/market.rs, `propose_due_commands`, logs `ExpireOverdue` for 128 orders at a time and accepts all requests between these batches. crates/lotus-ledger/src/lib.rs, `apply_action`, checks for overdue orders only in a closed instrument (`follow_market_phase`).
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/rules/dated_order_trades_after_midnight.py`, which is expected to fail.
