# A reset on a live FIX connection ended its aliases

Status: fixed

- **Found by** the independent test of the connectors area.
- **Symptom.** After 141=Y, a cancel that named a failed replace of the same connection got 380=1, and the order stayed live.
- **Cause.** The gateway started the session over as for a new connection.
- **Fix.** The new login inherits the aliases, the last request id, and for each partition the last report that the aliases reflect. The replay thus applies exactly the reports from during the reset.
  An earlier review feared that it would apply the unconfirmed ones twice, but the aliases have their own cursor.
  A reset needs every outcome, so no request is in flight. If resent requests still await the replay, or the missed reports have expired, the aliases end as at a reconnect.
- **Tests.** `cancels_an_order_by_the_id_of_a_replace_that_failed_before_a_live_reset` in `crates/lotus-sim/src/tests/fix_requests.rs`. `cancels_no_other_order_by_the_id_of_one_that_is_filled_during_a_live_reset` covers the reports in between.
