# A skipped request that was later discarded failed every replay

- **Found by** the independent test of forks, from reading, and reproduced in a unit test. It needs a request that panics in the book.
- **Symptom.** A forced recovery commits a deposed leader's request, which panics and is skipped. The generation then discards that request, and each replay fails at the skip record with `SkipMissed`.
- **Cause.** A skip was recorded only where its command reached a book. A discarded request reaches none, and a later sweep or uncross can have fewer steps without the discarded orders.
- **Fix.** Between a discard and its generation, the end of an entry records its declared skips that no step has reached. They halt nothing. A skip that was not declared in advance still forces a rebuild.
- **Test.** `accepts_the_skips_that_a_discard_makes_unreachable` in `lotus-ledger`.
