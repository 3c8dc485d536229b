# A firm's name with a leading space never matched its row

- **Found by:** the independent test of the operator's tools, as a lead.
- **Symptom:** the files differed from the venue even after `write-files`.
- **Cause:** the reader of the file trims names, and `add-firm` did not.
- **Fix:** `add-firm` trims them too.
- **Test:** `trims_the_name_of_a_new_firm_as_the_firms_file_does` in `crates/lotus/tests/members/reference_files.rs`.
