# `add-login` made the logins file invalid

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `lotus order --dir` then failed for every session.
- **Cause:** it wrote a row whose firm, added from another directory, was not in the firms file.
- **Fix:** every command that writes a login also writes the missing row of its firm.
- **Test:** `adds_the_missing_row_of_a_new_logins_firm` in `crates/lotus/tests/members/reference_files.rs`.
