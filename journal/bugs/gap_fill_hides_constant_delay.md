# After a gateway failure, a FIX connection's constant delay did not count

- **Found by** the independent test of the order path's fixes.
- **Symptom.** Ten seconds after a failover to a link with 1.5 s of delay, 8 of 10 orders with a lifetime of 0.2 s were accepted.
- **Cause.** The venue's numbers jump after a failure, and its gap fill covered the `TestRequest` that [measures the round trip](fix_constant_delay_does_not_count.md).
  Only an order, which was itself accepted, caused another.
- **Fix.** A new `TestRequest` follows each answer to a `ResendRequest` while the round trip is needed, or while the login awaits a reply.
- **Rejected.** The `ResendRequest` is no round trip, since an engine can send one without having read the venue's `Logon`.
- **Cost.** The measurement takes a second round trip, and its reply follows the resent messages. If that makes a member with a slow clock answer late, its orders are
  refused until it has answered the next `TestRequest`.
- **Test.** `repeats_the_probe_after_each_gap_fill_until_a_reply` in `lotus-fix`.
