# A committed `replace-secret` refused its repetition

- **Found by:** the independent test of the administration area.
- **Symptom:** After "committed, but not yet in effect", the repetition failed with "--secret-file exists".
- **Cause:** The record of the unconfirmed run was removed before the final wait.
- **Fix:** It is removed after that wait.
- **Test:** `resumes_a_replacement_of_a_secret_that_was_committed_but_not_in_effect` in
  `crates/lotus/tests/members/node_commands.rs`.
