# A renumbered copy of a filled FIX order got 380=4 on the same connection

- **Found by** the independent test of the session fixes.
- **Symptom.** An order filled in the second of a whole-second reset, and its copy with 43=Y and a new number was refused. It needed no reset: such a copy also counted as expired.
- **Cause.** Only replayed reports counted as possible originals, and not the connection's own requests.
- **Fix.** A connection keeps the latest `SendingTime` that it has submitted, and the types and ids of up to 1,024 requests with that time. A copy that
  is older or matches one gets 380=0 instead of a refusal. Such an order or replace is not submitted either if it fills a gap.
- **Rejected.** The time alone would take [the refusal of a garbled order](whole_second_order_after_reset_has_unknown_outcome.md) away again.
- **Cost.** Up to 32 KiB per connection, and two hashes per request. A real resend gets 380=0 if the clock has stepped back, or if it has expired and 1,024 requests share its time.
- **Tests.** The first three in `crates/lotus-fix/tests/acceptor/copies.rs`.
