# Order ids numbered per instrument made pipelined cancels wait

- **Found by** the independent test of the revisions area.
- **Symptom.** Two instruments had orders 1 to 600. Hundreds of pipelined replaces and cancels expired on an idle
  venue.
- **Cause.** The cache of recent ids ignored the instrument, so each cancel waited for a replace that seemed to
  duplicate an id.
- **Fix.** A bit for each instrument in the cache helped only 47 instruments. The cache and the wait are now replaced
  by [one rule in the ledger](rejected_replace_aliases_live_order_id.md).
- **Test.** `sequences_pipelined_cancels_of_reused_ids_without_a_commit_for_each` in
  crates/lotus-sim/src/tests/requests.rs.
