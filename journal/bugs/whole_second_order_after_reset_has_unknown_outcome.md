# A garbled order in the second of a whole-second reset got 380=0

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** its resend on the same connection was said to be from before the `Logon`, so the member could not retry.
- **Cause:** equal times do not tell a resend from a renumbered copy of a request from before the reset.
- **Fix:** such a copy waits for its partition's replay. It is refused if neither a confirmed nor a replayed report can belong to a request
  of that second or a later one, because no original has then been executed under any number. It is never executed, as an original may
  have been refused. Trusting a gap was rejected: a renumbered copy can be garbled too.
- **Cost:** it still gets 380=0 if an earlier connection has had a request executed in that second, of which it may be a copy.
- **Test:** `refuses_a_copy_from_the_second_of_a_reset_unless_a_request_of_that_second_has_a_report` in `lotus-fix`.
