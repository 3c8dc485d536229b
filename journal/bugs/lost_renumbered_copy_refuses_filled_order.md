# A lost and resent copy of a filled FIX order can get 380=4

Status: open

- **Found by** the fix of [the other resent copies](resent_copy_refuses_filled_order.md), which the independent test of the session fixes had found.
- **Symptom.** An engine repeats an executed order with 43=Y under a new 34, which the manual forbids. No stored checkpoint records that copy, and
  the next connection refuses its resend. A retry then enters the order twice.
- **Cause.** A checkpoint bounds the confirmed requests by number and time. The copy exceeds the number. It is also outside the time bound if the
  confirming `Heartbeat` had the original's `SendingTime`, such as one whole second, or came from a slower clock. It then differs from a lost order only in its id.
- **Partial fix.** A checkpoint also has the ids of the last 16 executed orders and replaces that the time bound does not cover. A resend with the same 11 and 41
  gets 380=0, unless its 122 is later. That is the rule for replayed reports, and it can only withhold a refusal.
  - Cost: up to about 300 bytes at the end of a checkpoint, which may be absent. A lost order that reuses such a `ClOrdID` in the same second gets no refusal, nor
    does a later one if a native program has raised the session's request ids above the clock.
- **What remains.** 16 later orders have displaced the id, or the `Logon` of a slower clock has lowered the time bound after the id was removed. A complete fix must store
  the id of every confirmed request. Including the `Heartbeat`'s own time in the bound would withhold refusals from engines that follow the manual.
- **Tests.** `refuses_no_lost_copy_of_the_last_16_orders_whatever_the_time_of_their_confirmation` and `known_issue_lost_renumbered_copy_refuses_filled_order` in
  `crates/lotus-fix/tests/acceptor/copies.rs`.
