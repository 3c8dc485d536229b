# A FIX message whose third field was not 35 was processed

Status: fixed

- **Found by** the review of the session rules.
- **Symptom.** `8=FIX.4.4|9=48|34=3|35=0|...` used up its number. FIX ignores such a message as garbled.
- **Cause.** `split_frame` did not check the position.
- **Fix.** It is ignored. Its resend gets a `Reject` with 373=14, because ignoring that too would leave a gap that no logon can fill.
- **Test.** `ignores_a_message_whose_third_field_is_not_its_type_and_rejects_its_resend` in `crates/lotus-fix/tests/acceptor/session.rs`.
