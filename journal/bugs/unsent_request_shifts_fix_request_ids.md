# The library's FIX session computed other request ids than the venue

- **Found by** cluster seed 81010492.
- **Symptom.** Its ids were one above the journal's for a millisecond, so the history check reported altered and lost requests. The
  venue had executed each request once, as sent.
- **Cause.** `send` advanced the ids to the current time even if it then refused the request as unsupported, which the venue never sees.
- **Fix.** They advance only when the request is sent.
- **Test.** `computes_the_fix_request_ids_of_the_venue_after_an_unsupported_request` in `lotus-sim` runs that seed.
