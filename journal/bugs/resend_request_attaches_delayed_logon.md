# A `ResendRequest` attached a delayed FIX `Logon`

- **Found by** the independent test of the session fixes, from reading.
- **Symptom.** A delayed `Logon` that a `ResendRequest` followed could trade, although a later connection may have refused its orders. Only a unit test showed it.
- **Cause.** Any `ResendRequest` counted as a reply, but an engine can send one without having read anything.
- **Fix.** Only a `Heartbeat` with a `TestReqID` counts. A new `TestRequest` already follows each resend.
- **Cost.** One more round trip for a `Logon` that awaits a reply and finds a gap.
- **Test.** `attaches_no_delayed_logon_that_a_resend_request_follows` in `lotus-fix`.
