# A cancel missed its order if an expired failed replace was retried

- **Found by** the independent test of the cancels area.
- **Symptom.** The replaces of 1 by 2, 2 by 3 and 3 by 4 failed, and the first dropped out of the connection's last 4,096 failed
  replaces. Its retry then succeeded. The cancel of 3 got `UnknownOrder`, and the order stayed live as 2.
- **Cause and fix.** Those of [the redirected cancel](expired_duplicate_replace_redirects_cancel.md): the expiry dropped id 2
  from the chain.
- **Test.** `cancels_the_order_whose_expired_replace_was_retried` in crates/lotus-ledger/src/tests/cancel_chains.rs.
