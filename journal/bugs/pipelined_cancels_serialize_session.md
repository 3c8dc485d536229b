# Pipelined FIX replaces and cancels took one commit each

- **Found by** the independent test of the sessions area.
- **Symptom.** Of 600 pairs in one write, hundreds expired on an idle venue.
- **Cause.** A cancel waited for any replace whose new id was not the highest so far, as nearly every hashed
  `ClOrdID` is not.
- **Fix.** A cache of recent ids first made the wait rarer. Both are now replaced by
  [one rule in the ledger](rejected_replace_aliases_live_order_id.md).
- **Test.** `sequences_pipelined_cancels_of_reused_ids_without_a_commit_for_each` in
  crates/lotus-sim/src/tests/requests.rs.
