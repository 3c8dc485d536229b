# A repeated cancel removed the wrong order after a new login

- **Found by** the independent test of the revisions area.
- **Symptom.** With A and B live from an earlier connection, one write replaced A with the id B and canceled B twice.
  The second cancel removed A.
- **Cause.** The connection did not know that B was live, so both cancels carried A as an alias before the replace was
  rejected.
- **Fix.** Holding a second cancel for the replace's outcome left the first one wrong if B traded or was renamed. Both
  are now decided by [one rule in the ledger](rejected_replace_aliases_live_order_id.md).
- **Test.** `cancels_no_other_order_when_the_cancel_of_a_duplicated_id_is_repeated` and
  `cancels_no_other_order_by_a_duplicated_id_whose_order_was_renamed` in
  crates/lotus-sim/src/tests/requests.rs.
