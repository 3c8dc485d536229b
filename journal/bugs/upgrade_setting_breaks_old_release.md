# Open: `upgrade_setting_breaks_old_release`

- **Found by:** the independent test of the operations area.
- **Symptom:** After the documented step "Set `threads`", release 0.3.0 can neither take the backup for the upgrade nor start a node again.
- **Cause:** 0.3.0 refuses a cluster file with an unknown key, so every one of its commands and its nodes fail.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/operations/upgrade_setting_breaks_old_release.py`, which is expected to fail.
