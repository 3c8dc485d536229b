# A FIX connection whose reply to the logon `TestRequest` was lost never attached

- **Found by** the independent test of the session fixes.
- **Symptom.** It stayed logged on, got no reports, and had every order and cancel refused, while its resting order traded.
- **Cause.** The `Heartbeat` was garbled, or dropped behind an inbound gap, and a gap fill replaced it. Only the venue's own gap fill repeated the
  `TestRequest`. This was a regression of [waiting for a reply](delayed_logon_executes_refused_order.md).
- **Fix.** A timer repeats it each second until a reply arrives.
- **Test.** `repeats_the_logon_probe_until_a_reply_arrives` in `lotus-fix`.
