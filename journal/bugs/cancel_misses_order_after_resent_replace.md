# A FIX cancel missed its order after a resent replace was refused

- **Found by** the independent test of the FIX area.
- **Symptom.** After a failover, a replace got 380=4, and the cancel that named it got 39=8 while the order stayed
  live.
- **Cause.** Requests from before the `Logon` never reached the table of failed replaces.
- **Fix.** They are recorded as pending when they arrive, and settled with the replay's outcome.
- **Test.** `cancels_an_order_by_a_replace_that_was_refused_after_a_logon` in
  crates/lotus-sim/src/tests/fix_requests.rs.
- **The fault check** had this bug in its model, and so reported one correct cancel among 4.9 million (seed 1799437592): the replace was
  unanswered when its gateway was killed, and the cancel followed the next logon. It now records each resent replace, and requires such a cancel to find its order
  (`expects_a_cancel_to_follow_a_refused_replace_only_if_its_connection_has_resent_it`).
