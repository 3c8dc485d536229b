# A promotion revived the orders that a confirmed revocation had canceled

- **Found by** the independent test of the procedures area.
- **Symptom.** After `revoke-login` and `replace-secret`, an order of the leaked secret traded on the promoted site.
- **Cause.** The commands [waited for the records](promotion_loses_recent_restrictions.md) only. The records hold the final state, and the cancels are in the entries.
- **Fix.** They wait until the standby site has committed, in every partition, an index at which the ledger had that version. That implies the records. Copying the events instead would cancel later orders at each promotion. Nodes of 0.4.0 do not report that, so the commands then use the standby's lag. **Cost:** the commands wait for the lag.
- **Test.** `confirms_a_revocation_only_with_the_entries_that_cancel_its_orders` in crates/lotus-sim/src/tests/site_promotions.rs. It replaces the original script, which expects the command to succeed while no entry is copied.

A second reader found the test less strict than the script: it runs no command or promotion, so it would not notice if `wait_for_standby_copy` again waited only for the records. `confirms_no_revocation_whose_record_the_standby_site_has_without_its_cancels` now does:
the standby site's control group runs without its partition, the command must fail, and after its success a promotion must have no order of that login.
