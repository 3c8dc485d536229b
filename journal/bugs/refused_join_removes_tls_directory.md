# A refused `join` removed the directory that its message named

- **Found by:** the independent test of the operator's tools, as a lead.
- **Symptom:** copying the certificate into it, as printed, failed.
- **Cause:** the rollback removes every directory that the command has created.
- **Fix:** this refusal leaves the empty `tls` directory. An earlier change had only added the step to the manual, and is undone.
  The test had expected no directory; it now expects exactly that one, and none after another refusal.
- **Test:** `joins_through_a_seed_over_tls_and_leaves_again` in `crates/lotus/tests/administration/mod.rs`.
