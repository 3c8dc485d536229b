# An instrument named TOTAL made backups unrestorable

**Found by.** The independent test of the access area.

**Symptom.** `restore` said that the row is the sum of the rows above.

**Cause.** The reader applied its check for a spreadsheet's totals to files that the product had written.

**Fix.** The check is separate, and runs only where a row would list a new instrument: at creation, at the first import
of a venue that was not restored, and in `apply-files`. Writing that symbol first would not have repaired existing
backups. Cost: the offline `lotus check` cannot know the listings, and accepts such a row if it is spelled `TOTAL`.

**Test.** `refuses_a_row_of_totals_but_not_a_listed_instrument_of_that_name` in
`crates/lotus/tests/members/reference_files.rs`.
