# A replaced standby site let the old primary site trade

- **Found by** the independent test of the procedures area.
- **Symptom.** A node that had missed the replacement asked the former standby site, and passed its answer on to its peers.
- **Cause.** It asked before it had the current record, and a replacement does not change the epoch.
- **Fix.** A node asks for a confirmation only once it has had a majority's records.
- **Test.** `takes_no_confirmation_from_a_standby_site_whose_replacement_the_node_has_missed` in crates/lotus-sim/src/tests/site_promotions.rs.
