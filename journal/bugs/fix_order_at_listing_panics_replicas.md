# A FIX session's first order during a listing panics every replica

- **Found by** the independent test of the controls area.
- **Symptom.** All replicas panicked with "the session has a record", and rebuilt together.
- **Cause.** `RejectUnlisted` is refused before its admission if the listing has overtaken it, so the session is still idle. The charge for the refusal looked up the firm in the records alone.
- **Fix.** The lookup includes idle sessions. Admitting the request first would change replayed state.
- **Test.** `charges_a_first_request_that_the_listing_of_its_symbol_has_overtaken` in `lotus-partition`.
