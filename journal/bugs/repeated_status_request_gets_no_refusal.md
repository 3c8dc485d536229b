# A lost second FIX status request of a whole second got 380=0

- **Found by** the independent test of the FIX logon fixes.
- **Symptom.** Of two status requests for one order with one `SendingTime`, the second was lost. Its resend got no refusal.
- **Cause.** It has the ids of the first, and so passed for a [renumbered copy](resent_copy_refuses_filled_order.md). This was a regression of that fix.
- **Fix.** No replayed status or mass status request counts as an original. It has no effect, so a refusal is true even for a copy.
- **Test.** `refuses_a_lost_status_request_that_repeats_a_replayed_one` in `lotus-fix`.
