# A FIX order was accepted after any delay that its Logon had too

- **Found by** the review of the manual's stated limits, as part of [`order_accepted_late`](order_accepted_late.md).
- **Symptom.** On a connection whose messages all took 400 ms, or 3 s, the gateway gave each order an age of 0.
- **Cause.** Arrival time minus `SendingTime` is the delay plus the clock offset, and the gateway took its minimum for the offset.
- **Fix.** A round trip separates them, since it includes the delay but not the offset. If the `Logon` seems over 100 ms old, a `TestRequest` follows the venue's.
  The smaller of that apparent age and the shortest round trip, less 100 ms, is added to every order's age. The 100 ms let a distant member trade, as before.
- **Rejected.** Counting the time of an unanswered `TestRequest` would also cover the orders before the first reply, but refuse a member with a slow clock that reads only after it has sent.
- **Cost.** Orders expire on a link with 200 ms of delay one way, or with such a round trip and a clock that is as slow. A member with a slow clock that answers late gets refusals until it has answered a second `TestRequest`.
- **Tests.** `distinguishes_a_constant_delay_from_a_slow_clock`, `probes_a_clock_that_seems_slow_at_the_logon_and_until_a_reply` and `forgets_a_slow_reply_of_a_member_with_a_slow_clock` in `lotus-fix`.
