# A resent order with a very high request id executed twice

- **Found by:** the independent test of the admitted area.
- **Symptom:** after a new login, an order with an id among the last 2^32 filled again.
- **Cause:** such an id reset the highest id at the next login, which made every earlier id usable.
- **Fix:** the gateway refuses orders and replaces with such ids. In format 3 a cancel with one neither raises nor
  resets the highest id, so a session can always cancel. A session that has used the last id below that range needs
  another login for orders.
- **Test:** `ignores_a_resent_order_after_a_cancel_with_the_highest_request_id` in `lotus-ledger`, and
  `declines_an_order_whose_request_id_is_reserved_for_cancels` in `lotus-sim`.
