# A failover to a restarted node took 2 s while the standby site was down

- **Found by** the independent test of the site area.
- **Symptom.** In a rollout that waited for `/ready`, partitions refused orders for 1.5 to 2 s.
- **Cause.** A starting node waited 2 s for the other site, but was ready and eligible meanwhile.
- **Fix.** A peer [passes its confirmation on](cut_off_site_keeps_trading.md) at each new link. Until then the node is neither ready nor eligible.
- **Test.** `confirms_a_restarted_node_through_its_peers_while_the_other_site_is_down` in crates/lotus-sim/src/tests/site_promotions.rs.
