# The console canceled another order than the confirmed one

**Found by.** The independent test of the console area.

**Symptom.** An order was listed. Its member canceled it and entered another with the same id. The dialog named the old
purchase, and the new sale was canceled.

**Cause.** The action named the order only by its id, which a member may use again.

**Fix.** The list has each order's queue reference, which is never used again, and the new logged action
`CancelListedOrder` (format 3) cancels only if it still matches. Checking in the console would have left a race with the
member. Cost: an iceberg that has shown a new part since the search must be listed again. `lotus admin cancel-order` had
the same race when it looked up an `OrderID`, and uses that action too.

**Test.** `cancels_a_listed_order_but_not_a_later_one_with_its_id` in `crates/lotus/tests/members/console_api.rs`.
