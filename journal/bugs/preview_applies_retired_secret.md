# `apply-files` listed a change that `--confirm` refused

- **Found by:** the independent test of the fixes of operators' commands.
- **Symptom:** It printed "apply" for a row with a retired secret.
- **Cause:** Only the node compared a new secret with the retired ones.
- **Fix:** The comparison of the files makes the same check, and prints "refuse". As for any refused row, `--confirm` then changes nothing.
  The listing does not wait for [secrets that a starting node has yet to retire](early_apply_revives_replaced_secret.md).
- **Test:** `refuses_a_long_replaced_secret_from_an_outdated_file_also_after_a_restore` in `crates/lotus/tests/members/reference_data.rs`.
