# A FIX session timed out although its reply had arrived during a pause

- **Found by** a review of [the same bug in the native protocol](idle_timeout_after_gateway_pause.md).
- **Symptom.** A gateway sent a `TestRequest`, paused for over 1.2 heartbeat intervals, and then logged the session out.
- **Cause.** The overdue timer fired before the gateway had read the reply.
- **Fix.** Both FIX timeouts go through `IdleTimer`, which extends them while input may be unread.
- **Test.** `reads_the_reply_to_a_test_request_before_it_times_out_after_a_pause` in
  crates/lotus-sim/src/tests/fix_requests.rs.
