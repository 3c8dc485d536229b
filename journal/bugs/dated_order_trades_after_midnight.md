# Good-till-date orders traded after midnight of their date

- **Found by:** the independent test of the rules area.
- **Symptom:** Without a schedule, good-till-date orders still trade after midnight UTC of their `expire_date`.
- **Cause:** crates/lotus-partition/src/market.rs, `propose_due_commands`, logs `ExpireOverdue` for 128 orders at a time and accepts all requests between these batches. crates/lotus-ledger/src/lib.rs, `apply_action`, checks for overdue orders only in a closed instrument (`follow_market_phase`).
- **Fix:** from rules version 5, an order or replace in continuous trading first expires up to 128 overdue orders of its book. If more remain, it is refused with `Overloaded`.
  Cancels are served throughout. Expiring all of them in one command would hold every cancel of the partition, and a check by the leader alone misses the entries between midnight and its timer.

  Cost: one test of the pool for each request, and a comparison of dates while the partition has a dated order. A book with over 128 overdue orders refuses orders until they are gone.
- **Test:** `trades_no_overdue_order_from_rules_version_5` and `cancels_an_order_while_overdue_orders_remain` in `crates/lotus-ledger/src/tests/order_lifetimes.rs`.
