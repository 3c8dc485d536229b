# The cancel of a filled stop removed another order

- **Found by:** the independent test of the FIX area.
- **Symptom:** A replace reused the `ClOrdID` of a waiting stop and was rejected. The stop was filled, the replace was resent after a reconnect, and a cancel of that id removed the replace's order.
- **Cause:** The acceptor ignored the fills of a taker, as if its id had been created in the same command. That is false for a stop.
- **Fix:** `Triggered` counts as the loss of the id, as in the ledger's `IdChange`. The other reports were compared with that type, and agree.
- **Test:** `cancels_no_other_order_after_a_resent_replace_onto_the_id_of_a_stop_that_was_then_filled` in `crates/lotus-sim/src/tests/fix_requests.rs`.
