# The first cancel of a live order was throttled for a chain that it did not need

- **Found by** the independent test of the cancels area.
- **Symptom.** A failed replace connected a long chain to a live order's id. After repeated cancels of that chain, the
  order's first cancel got `Throttled`.
- **Cause.** The gateway refused a cancel whose ids the session could not pay for, but does not know whether it needs them.
- **Fix.** It sends such a cancel without its chain. The ledger applies it if its own id is live, and otherwise refuses
  it as `Overloaded`, which counts as a no-op. Exempting first cancels would let each throttled replace buy a whole chain.
- **Test.** `cancels_a_live_order_although_the_chain_of_its_id_exceeds_the_rate` in
  crates/lotus-sim/src/tests/requests.rs.
