# `verify` passed an archived day with an incomplete copy

**Found by.** The independent tests of the operations area and, as `verify_accepts_incomplete_archive_copy`, the storage
area.

**Symptom.** A copy without its snapshot, an entries file, its start marker or its manifest passed, although the manual
lets the operator keep any one copy.

**Cause.** The replay reads what one replica lacks from the others, and only data directories were checked for gaps. A
copy without a manifest was skipped.

**Fix.** Each copy must have no gap and reach its manifest's index, and a copy without a manifest is reported. `verify`
fails; the other `journal` commands warn and read the complete copies. Cost: `verify` also fails while a replica is
still writing its copy, and says so.

**Test.** `fails_the_verification_of_an_archived_day_with_one_incomplete_copy` in
`crates/lotus/tests/members/storage/copies.rs`. It removes each file in turn.
