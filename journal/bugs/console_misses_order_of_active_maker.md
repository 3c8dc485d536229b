# The console cannot cancel a listed order that is replaced faster than it is traced

Status: fixed from rules version 5

- **Found by** the independent test of the fix of [replace_defeats_operator_cancel](replace_defeats_operator_cancel.md).
- **Symptom.** An order has had 250,000 replaces today, and has 900 a second. After 18 s the console says that nothing was canceled. `cancel-order` with the member's id is not affected.
- **Cause.** Each attempt traces the order's whole life, in about 4 s, while the ledger records only the session's last 1,024 changes.
- **Fix.** A cancel that misses starts an `OrderTracker` in the ledger. It maps each of the session's ids at that point to the current one, so a replace overwrites an entry instead of adding one.
  [The search](console_misses_order_after_self_trade_prevention.md) replays that command too, and the next cancel names the order by its id at that point. The rate of replaces no longer matters.
- **Rejected.** A trace that continues at the end of the previous one still loses a race against a fast maker, and a trace refuses an order with over 100,000 reports.
- **Cost.** A tracker that no cancel ends lasts 2 minutes, during which the partition publishes its events by the slower path of a trade break.
- **Test.** `cancels_the_traced_order_under_its_latest_id_and_never_another` in `lotus-ledger`, and `cancels_a_listed_order_that_has_canceled_a_resting_one_and_keeps_changing` in `lotus-partition`.
