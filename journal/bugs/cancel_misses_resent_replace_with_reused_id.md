# A FIX cancel missed the order of a resent replace with a reused id

- **Found by** the independent test of the cancels area.
- **Symptom.** A rejected replace was resent after a logon. Its old `ClOrdID` had also been used on the previous day, and
  the cancel of its new one left the order live.
- **Cause.** The ledger dropped the link of a resent replace if any recent order had lost either id, even before it.
- **Fix.** [The replay decides](resent_replace_aliases_filled_order.md), in which the replace has a position.
- **Test.** `cancels_the_order_of_a_resent_replace_whose_ids_earlier_orders_have_had` in
  crates/lotus-sim/src/tests/fix_requests.rs.
