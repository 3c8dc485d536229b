# After a reset, lost FIX orders beyond 8,192 got 380=0 although every partition was available

- **Found by** the independent test of the FIX logon fixes.
- **Symptom.** Of 10,000 resent orders, 1,808 got no refusal. This was a regression of [awaiting a reply after a reset](delayed_reset_of_faster_clock_executes_refused_order.md).
- **Cause.** The reply to the logon's `TestRequest` is numbered after the resends, so it waited for them, and they waited for a partition to attach.
- **Fix.** A reply with a valid header counts when it arrives, even beyond a gap. It proves in any order that the member reads this connection. One with 43=Y no longer counts.
- **Test.** `attaches_at_a_reply_that_arrives_beyond_a_gap` in `lotus-fix`.
