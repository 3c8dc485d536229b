# The QuickFIX example was locked out if a paused gateway got its daily reset

- **Found by** the independent test of the standby area. Its script was lost.
- **Symptom.** The other gateways refused each `Logon` with "MsgSeqNum too low".
- **Cause.** [The example sent 141=Y](daily_reset_drops_queued_orders.md) only with 34=1. An unanswered or refused attempt used that number, and so did a request before the first attempt.
- **Fix.** The stored outbound number stays 1 until the venue's `Logon` arrives, so each attempt repeats the reset, also after a crash.
  Cost: a request in that interval gets no refusal from the venue. The example prints it as `discarded`.
- **Test.** `repeats_a_reset_that_the_first_gateway_has_not_answered` in `lotus`.
