# The console cannot cancel an iceberg order that has refilled

Status: fixed

- **Symptom.** "Nothing was canceled", if the order had shown a new part since it was listed. `cancel-order` with a FIX `OrderID` had the same race.
- **Cause.** A member can reuse an order id, so the cancel also names the order's reference. A refill changes that.
- **Fix.** From rules version 4, an iceberg order keeps the reference that it had before its first refill, and lists and cancels use that. It fits in the padding of
  the order's extension. Storing every order's acceptance would exceed its one cache line. So a member's replace that loses the queue position still makes the cancel fail, with the
  true answer that the order has changed.
- **Test.** `browser_shows_trades_after_a_restart_and_cancels_a_refilled_iceberg`.
