# A stale logins file reinstated a retired secret

- **Found by:** the independent test of the administration area.
- **Symptom:** After five replacements, `apply-files` in a second directory brought the first secret back.
- **Cause:** The first guard remembered four secrets per login.
- **Fix:** A record per login holds the 8-byte fingerprints of its last 512 secrets, which is what fits into a commit beside a
  full page of logins. One record per secret has no such limit, but would fill the control state.
- **Test:** `refuses_a_long_replaced_secret_from_an_outdated_file_also_after_a_restore` in
  `crates/lotus/tests/members/reference_data.rs`.
