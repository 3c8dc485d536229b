# A reset on a live FIX connection ended its aliases

Status: fixed

- **Found by** the independent test of the connectors area.
- **Symptom.** After 141=Y, a cancel that named a failed replace of the same connection got 380=1, and the order stayed live.
- **Cause.** The gateway started the session over as for a new connection.
- **Fix.** The new login inherits the aliases, the last request id, and for each partition the last report that the aliases reflect. The replay thus applies exactly the reports from during the reset.
  An earlier review feared that it would apply the unconfirmed ones twice, but the aliases have their own cursor.
  A reset needs every outcome, so no request is in flight. If resent requests still await the replay, or the missed reports have expired, the aliases end as at a reconnect.
- **Two mistakes in the first version**, after which a cancel could remove another order:
  - The independent test of the fixes let a second engine confirm reports while the first gateway was paused. The replay then starts beyond the aliases' cursor. They are now dropped if the checkpoint is ahead of it.
  - The ledger applies only the current login's reports to a chain, so a cancel that directly followed the `Logon` missed a fill from during the reset. Until the replay has passed the attach, a cancel that needs an earlier id now gets the retryable `Overloaded`.
- **Tests.** `cancels_an_order_by_the_id_of_a_replace_that_failed_before_a_live_reset` in `crates/lotus-sim/src/tests/fix_requests.rs`. `cancels_no_other_order_by_the_id_of_one_that_is_filled_during_a_live_reset` covers the reports in between, and `keeps_no_alias_across_a_live_reset_after_another_engine_has_held_the_session` the second engine.
