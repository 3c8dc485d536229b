# A lost and resent copy of a filled FIX order can get 380=4

Status: open

- **Found by** the fix of [the other resent copies](bug-resent_copy_refuses_filled_order.md), which the independent test of the session fixes had found.
- **Symptom.** An engine repeats an executed order with 43=Y under a new 34, which the manual forbids. No stored checkpoint records that copy, and
  the next connection refuses its resend. A retry then enters the order twice.
- **Cause.** A checkpoint bounds the confirmed requests by number and time. The copy exceeds the number. It is also outside the time bound if the
  confirming `Heartbeat` had the original's `SendingTime`, such as one whole second, or came from a slower clock. It then differs from a lost order only in its id.
- **Fixes considered, but not built.** Including the `Heartbeat`'s own time in the bound would withhold refusals from engines that follow the manual, and
  miss the slower clock. A complete fix must store the id of every confirmed request.
- **Test.** `known_issue_lost_renumbered_copy_refuses_filled_order` in `crates/lotus-fix/tests/acceptor/copies.rs`. It passes with a later confirmation.
