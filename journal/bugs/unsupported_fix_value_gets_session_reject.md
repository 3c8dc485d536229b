# An unsupported FIX value gets a Reject without its ClOrdID

Status: fixed

- **Found by** sending the messages of common order management systems.
- **Symptom.** `40=P`, `110=0` or `55=RELIANCE.NS` got a session-level `Reject`. Engines do not pass that to the application, whose order stayed pending.
- **Fix.** A well-formed request gets the rejection of its own type. The gateway derives it from the request alone, so a resend gets the same one. Two cases need more:
  - Message 9 must have the order's status, and 39=8 would end a live order in the member's books. The gateway submits a status request, whose label names the tag. It cannot change the order, whatever the ledger's rules.
  - An earlier release may have executed the original of a resend. Such a resend is rejected only where it could be refused.
- **Tests.** `crates/lotus-fix/tests/acceptor/fields.rs`, and `rejects_unsupported_fields_with_messages_of_the_dictionary_and_the_true_order_status` with QuickFIX.
