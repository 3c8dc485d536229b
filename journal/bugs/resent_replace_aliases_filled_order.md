# After a FIX resend, the cancel of a filled order removed another one

- **Found by** the independent test of the cancels area.
- **Symptom.** A replace of A with the live id B failed, B was filled, and the member resent the replace after a new
  logon. A cancel of B removed A.
- **Cause.** The fill preceded the connection's reports. The ledger looked for it among the session's recent orders, but
  not for a refused replace, and took a dropped entry for an unused id.
- **Fix.** The replay has every report that can follow a resent request, so the acceptor decides from it: the replace was
  a duplicate if the next change of its new id is a loss. Until then the ledger follows the link only if its recent
  orders are complete and have neither id, and otherwise refuses the cancel as `Overloaded`. Cost: that refusal during a
  replay. A replace without a report also counts as a duplicate if an order with its new id was filled shortly before it,
  after the member's confirmed position. The cancel then removes nothing, which is
  [another bug](lost_replace_onto_filled_id_misses_cancel.md).
- **Test.** `cancels_no_other_order_after_a_resent_replace_onto_an_id_that_was_then_filled` in
  crates/lotus-sim/src/tests/fix_requests.rs.
