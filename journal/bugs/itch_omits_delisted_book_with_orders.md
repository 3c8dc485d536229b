# ITCH omitted a delisted book that had orders, and replicas counted its events differently

Status: fixed

- **Found by** a review of delisting, by reading.
- **Symptom.** A skipped delisting command leaves the book's orders. On a later day, the cancel of one advanced the ITCH position of a ledger that only counts
  messages, but not of one that creates them, so a replay disagreed with the replicas.
- **Cause.** The session gave the instrument no locate code. Only the path that creates messages looks at that.
- **Fix.** A session omits a delisted instrument only if its book is empty. Such a book has no message before its next change of phase, which gives it a code.
- **Test.** `keeps_a_delisted_instrument_on_itch_while_its_book_has_orders` in `crates/lotus-ledger/src/tests/listings.rs`.
