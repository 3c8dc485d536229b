# The QuickFIX example sent a request that it had reported as discarded

- **Found by** the independent test of the standby area.
- **Symptom.** In 26 of 50 resets with requests waiting, the venue logged the example out for a `MsgSeqNum` of 1. No release has the bug.
- **Cause.** Since the example [repeats a reset](daily_reset_at_paused_gateway_locks_out_example.md), requests have the number 1 until
  the venue's `Logon`. If that arrived between the numbering of a request and its transmission, QuickFIX sent the request.
- **Fix.** `toApp` throws `DoNotSend` for such a request.
- **Test.** `sends_no_discarded_request_that_overlaps_the_reply_to_a_reset` in `lotus`. Only its failure without the fix depends on timing.
