# FIX rejected a quote in an unlisted series under a hash

Status: fixed

- **Found by** the independent test of the FIX area.
- **Symptom.** Of two unlisted names that differed in the last character, the first was rejected with `55=#8b6c08bda6d5a502`.
- **Cause.** The process keeps an unlisted name in one of 4,096 slots, and such names share a slot.
- **Fix.** A connection keeps the unlisted names of its requests until they are confirmed, for up to 16,384 entries. A listed name costs no further lookup. [Another connection](fix_rejection_shows_key.md) gets them from the log.
- **Test.** `names_each_unlisted_series_in_its_rejection` in `crates/lotus-fix/tests/acceptor/quotes.rs`.
