# A FIX market maker gets a mass quote's outcome after the fills of its quotes

Status: fixed

- **Found by** writing the fault check's FIX market maker from the manual, and then reading what a rewind does to its rule.
- **Symptom.** After a `ResendRequest` for over 1,024 reports, the outcomes of mass quotes came after all repeated fills and cancels. A maker that applies its entries when the outcome arrives then believed in quotes that had traded. In the test the outcome was message 1,099 instead of the first.
- **Cause.** Every mass quote was answered like a mass cancel in all instruments, by a summary that the gateway holds until a rewind has ended.
- **Fix.** The outcome of a mass quote within one partition is that partition's report, so it keeps its position and is always repeated. One that spans partitions has [an acknowledgement for each part](fix_quote_outcome_follows_fills.md).
- **Test.** `repeats_the_outcome_of_a_mass_quote_before_the_fills_of_its_quotes` in `crates/lotus-fix/tests/acceptor/rewinds.rs`.
