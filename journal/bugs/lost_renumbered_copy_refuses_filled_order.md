# A lost and resent copy of a filled FIX order can get 380=4

Status: fixed

- **Found by** the fix of [the other resent copies](resent_copy_refuses_filled_order.md), which the independent test of the session fixes had found.
- **Symptom.** An engine repeats an executed order with 43=Y under a new 34, which the manual forbids. No stored checkpoint records that copy, and
  the next connection refuses its resend. A retry then enters the order twice.
- **Cause.** A checkpoint bounds the confirmed requests by number and time. The copy exceeds the number. It is also outside the time bound if the
  confirming `Heartbeat` had the original's `SendingTime`, such as one whole second, or came from a slower clock. It then differs from a lost order only in its id.
- **First attempt.** The checkpoint stored the ids of the last 16 orders. The 17th order, or a `Logon` from a slower clock, defeated that.
- **Fix.** A refusal needs both the number and the time above their bounds, and the time bound never falls ([proof](../fix-recovery.md#when-a-resent-request-is-refused)). A copy keeps its original's time, so no id is stored.
- **Tests.** `refuses_no_lost_copy_of_a_confirmed_order_whatever_the_time_of_its_confirmation` in `crates/lotus-fix/tests/acceptor/copies.rs`. The random model in `refusal_model.rs` now renumbers copies.
