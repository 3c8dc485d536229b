# A retried change undid a later revocation

- **Found by:** the independent test of the access area.
- **Symptom:** `restore-firm` lost its HTTP response. Its automatic retry restored the firm again after a confirmed `revoke-firm`.
- **Cause:** A retry carried nothing that identified it, and the node applied it to the latest record.
- **Fix:** Each commit writes a receipt with the command's id, so any node answers a repetition without applying it. Ids share
  1,024 records. A command whose receipt may have been overwritten falls back on the version precondition, also for a revocation.
  Cost: one more small record per commit.
- **Test:** `does_not_undo_a_later_change_when_a_request_is_repeated` in `crates/lotus/tests/members/reference_data.rs`.
