# One slow reply to a clock probe refused a much later FIX order

- **Found by** the independent test of the order path's fixes.
- **Symptom.** A member with a slow clock answered the `TestRequest` after its `Logon` in 0.5 s. Its first order was refused, however much later it came.
- **Cause.** That [round trip](fix_constant_delay_does_not_count.md) stood until the next probe, which only an order that seemed old caused.
- **Fix.** A reply that leaves a constant delay is followed by another probe at once, up to 8 times on a connection.
- **Cost.** A slow link gets 8 more `TestRequest`s. An order between the slow reply and the next one is still refused, since the delay may be real.
- **Tests.** `measures_a_slow_round_trip_again_before_the_first_order` and `limits_the_repeated_probes_of_a_link_that_stays_slow` in `lotus-fix`.
