# A node that had missed a promotion completed the abandoned switchover

- **Found by** the independent test of the procedures area.
- **Symptom.** The old site was promoted after an interrupted switchover. The other site then took over from one outdated node, and filled an order again.
- **Cause.** Any answer with the next epoch completed a switchover, and confirmed the start.
- **Fix.** Both need an answer that [follows a commit](paused_standby_node_confirms_old_site.md) of the old site's control group. **Cost:** a switchover takes one more round trip and commit.
- **Test.** `takes_over_from_no_node_that_has_missed_the_promotion_which_abandoned_the_switchover` in crates/lotus-sim/src/tests/site_promotions.rs.
