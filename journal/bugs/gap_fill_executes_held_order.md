# A gap fill executed the FIX order that it withdrew

- **Found by** a review of the known limits.
- **Symptom.** An order with 34=3 waited for message 2, a gap fill skipped both, and the order traded.
- **Cause.** Queued messages were passed on even if a gap fill covered them.
- **Fix.** Such a request is refused. Session messages are still handled, because engines fill the gap over their
  own `TestRequest`.
- **Test.** `refuses_a_queued_request_that_a_gap_fill_withdraws` in crates/lotus-fix/tests/acceptor/session.rs. It
  replaces a test that required the execution.
