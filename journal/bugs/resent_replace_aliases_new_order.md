# A resent replace made an alias of a later order

- **Found by:** the independent test of the FIX area.
- **Symptom:** A FIX replace of 7 by 8 failed, order 7 ended, and a native login entered another order 7. After the resend, a cancel of 8 removed that order.
- **Cause:** The gateway learned that the old id was taken again only from resent requests, and not from the replay.
- **Fix:** The acceptor counts the replayed reports that may have given the old id to an order after the replace. Until resent requests have explained them all, the chain ends there as incomplete. That also covers a later FIX order that the engine skips with a gap fill. Counting every order of another login was tried, and broke the resent replace of a native order. Cost: the cancel is refused, not rejected, while the later order is live.
- **Test:** `cancels_no_order_that_another_login_has_entered_under_the_old_id_of_a_resent_replace` in `crates/lotus-sim/src/tests/fix_requests.rs`.
