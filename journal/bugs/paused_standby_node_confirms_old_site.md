# A node that was paused during a promotion let the old site trade

- **Found by** the independent test of the procedures area.
- **Symptom.** It resumed while its peers were down, and answered from its earlier state. An order was filled twice.
- **Cause.** An answer [confirmed a start](cut_off_site_keeps_trading.md) if its node knew a leader and had once had a majority's records. Neither fact has an age.
- **Fix.** A request for a confirmation makes the responder commit an empty change first, so its answer includes every earlier promotion. A higher epoch in any other answer stops the node, but confirms nothing.
  The request says so in its URL, which 0.4.0 ignores, so a node of that release still confirms from its own records. **Cost:** one commit on the other site for each start.
- **Test.** `takes_no_confirmation_from_a_node_that_has_missed_the_promotion` in crates/lotus-sim/src/tests/site_promotions.rs.
