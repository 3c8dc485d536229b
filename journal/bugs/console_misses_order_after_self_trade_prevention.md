# The console cannot follow an order that has canceled a resting one

Status: open

- **Found by** the independent test of the fix of [replace_defeats_operator_cancel](replace_defeats_operator_cancel.md).
- **Symptom.** An order cancels a resting one by self-trade prevention, rests, is listed, and is replaced once. The console then cancels nothing, and says that it has ended or has changed too often. A new listing works.
  Of 522 random cancels none removed another order, and 3 missed for this reason.
- **Cause.** `find_last_event` assumes that an order rests with the event after its last report, but the other order's cancel takes a sequence number in between.
- **Fix.** Untried: the trace could carry each reference that the order has had. Accepting any gap could select another order.
- **Test.** `known_issue_console_misses_order_after_self_trade_prevention` in `lotus-admin`.
