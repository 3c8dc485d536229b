# Directly after the upgrade, `apply-files` reinstated a replaced secret

- **Found by:** the independent test of the fixes of operators' commands.
- **Symptom:** Release 0.2.0 had replaced 12,000 secrets twice. As soon as the upgraded cluster traded, it accepted a file with an old one.
- **Cause:** The nodes retire the secrets of the control group's log in the background, and no command waited for that.
- **Fix:** Each node reports whether it is still at it. `apply-files` and `import-reference` then commit their other changes, including every revocation, and
  wait before they replace a secret. The command waits, and not the node, because a node outside the control group has no log to search.
  `replace-secret` generates its secret, so it does not wait for the search. Cost: seconds after a start that follows the replacement of thousands of secrets.
- **Test:** `revokes_but_applies_no_secret_of_a_file_while_a_node_retires_logged_secrets` in `crates/lotus/tests/members/node_commands.rs`.
