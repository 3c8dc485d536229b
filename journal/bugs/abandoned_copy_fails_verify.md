# The abandoned copy of a failed node made an archived day fail `journal verify`

**Found by.** The independent test of the operations area.

**Symptom.** A node was killed while it archived a day, and its replica moved. The day failed for good, although it had three finished copies.

**Cause.** The copy was written under its final name, and only its own replica could finish it.

**Fix.** It is written as `unfinished-day-N-NAME` beside the day, and moved into it once it has its manifest. Making a copy without
a manifest a warning was tried first, and undid `verify_ignores_missing_file_of_archived_copy`. Cost: an abandoned copy takes space
until the operator deletes it.

**Test.** `leaves_no_unfinished_copy_in_the_directory_of_a_day_and_resumes_after_any_step` in
`crates/lotus-partition/src/history/archiving_tests.rs`.
