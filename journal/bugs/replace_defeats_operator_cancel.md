# The operator cannot cancel a listed order that has been replaced since

Status: fixed

- **Found by** a review of the fix of [refilled icebergs](refilled_iceberg_escapes_operator_cancel.md).
- **Symptom.** The console answers "Nothing was canceled", and the order stays, if a replace has cost it its queue position since the listing. `cancel-order` with a FIX `OrderID` has the same race. A cancel by the member's order id is not affected.
- **Cause.** A member can reuse an order id, so the cancel also names the order's reference, which such a replace changes.
- **Fix,** since replaced by [a replay](console_misses_order_after_self_trade_prevention.md) and [a tracker](console_misses_order_of_active_maker.md). After a miss the command traces the id, takes the order that has had the listed reference, and names its last id and event in `CancelTracedOrder`. A member can replace faster than
  a trace takes, so from rules version 5 the first such command starts a recording of the session's changes, like that of [a trade break](../../crates/lotus-ledger/src/protection/trade_break.rs), and the
  next one follows the order through it. A quote is canceled by its id alone.
  Keeping the sequence of the acceptance in the order would not fit in its cache line, and an extension would cost every replace an allocation.
- **Cost.** Two or three traces after a miss. [A very busy order](console_misses_order_of_active_maker.md) was still missed.
- **First attempt.** It took the only order that was live at the reference, and assumed that of any order older than the trace. The independent test of the fixes had it cancel a successor with the same id
  after retention, and miss an order whose id an older one had had. A trace now states the reference of such an order, and only that or an event at the reference identifies it.
- **Test.** `cancels_a_listed_order_but_not_a_later_one_with_its_id` in `crates/lotus/tests/members/console_api.rs`, and `cancels_the_traced_order_under_its_latest_id_and_never_another` in `lotus-ledger`.
