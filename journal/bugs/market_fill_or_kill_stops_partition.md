# One fill-or-kill market purchase stopped its partition permanently

- **Found by** the independent test of the core area, with its random load.
- **Symptom.** A firm without offers sent a fill-or-kill market purchase with cancel-resting that reached past its notional limit.
  Every replica looped forever, also after a restart, and so did `lotus journal verify`. No release has the bug.
- **Cause.** The fix of [the notional limit](market_purchase_exceeds_notional.md) gave such an order two preparations, and each
  step repeats the first before it continues the second. Both build the firm's depth. An empty one took three steps and was then
  dropped, so each preparation undid the other.
- **Fix.** An empty depth is built in one step, so a complete preparation stays complete. The other preparations keep their
  results in the book, and no other command has two. Preparations have no output, so a journal with such an order replays.
  One step of building a depth can now do twice the work.
- **Test.** `completes_every_kind_of_order_with_and_without_resting_orders_of_its_firm` in `lotus-ledger`.
