# `journal book` failed for an instrument that was listed after a restore

**Found by.** The independent test of the operations area.

**Symptom.** The command said that sequence 1 does not apply to the book.

**Cause.** It applied any instrument's `StartGeneration` to the requested book.

**Fix.** It applies only that of its own symbol.

**Test.** `prints_the_book_of_an_instrument_that_was_listed_after_a_restore` in
`crates/lotus/tests/members/storage/copies.rs`.
