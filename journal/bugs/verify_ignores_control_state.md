# `journal verify` passed a missing or damaged control state

- **Found by** the independent test of the tools area.
- **Symptom.** It passed although `state`, `recent-state` or `founding` was deleted on every node, or one of the last two was truncated.
- **Cause.** It read only `state`, and took its absence for success.
- **Fix.** It reads all three, and requires them of a node that has run with format 3. Such a node creates `recent-state` at its start.
- **Test.** `fails_verification_on_a_missing_or_truncated_file_of_the_control_state` in `lotus`.
