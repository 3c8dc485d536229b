# A second restore did not find the authority's key

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** after a restore of a restored cluster, `lotus certificate` failed, and its error had `<hidden>` in the key's path.
- **Cause:** `tls/ca-key.path` named only the first cluster's key, which had been deleted. The path was in the error's cause, where the
  cluster id looks like a secret.
- **Fix:** each cluster that issues a certificate adds its own key's path, and every listed key is tried. The error is about the key file.
  A restored cluster that never issued a certificate is not listed; the error then says where to copy the key.
- **Test:** `issues_a_certificate_after_a_second_restore_or_names_the_missing_key` in `crates/lotus/tests/members/deployment.rs`.
