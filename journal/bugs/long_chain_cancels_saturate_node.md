# Throttled cancels of a long chain took over 1 ms each

- **Found by** the independent test of the cancels area.
- **Symptom.** 2,000 cancels per second of chains of 4,096 failed replaces raised another firm's median from 1 to 6 ms.
- **Cause.** The gateway walked the whole chain twice before it asked the throttle.
- **Fix.** It asks first, and stops at the first id that the session cannot pay for.
- **Test.** `stops_counting_the_ids_of_a_repeated_cancel_beyond_those_that_its_session_can_pay_for` in
  crates/lotus-ledger/src/renames/tests.rs.
