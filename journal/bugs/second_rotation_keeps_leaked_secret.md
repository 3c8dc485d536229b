# A second rotation kept a leaked secret

- **Found by:** the independent test of the operations area.
- **Symptom:** If `--retire` had been forgotten, `rotate-secrets` reported new secrets and created none.
- **Cause:** Each step does nothing while a rotation is in progress, so that a run can be repeated, and the command printed the same text anyway.
- **Fix:** It fails unless a step was unfinished. A run that completes an earlier one warns that it has kept those secrets, and has `is_resumed` in its JSON. `lotus status` names an unfinished rotation. Retiring automatically would cut off Prometheus and other operators unasked.
- **Test:** `opens_nothing_with_a_retired_secret_and_replaces_none_before_the_retirement`.
