# A step before the upgrade broke the old release

Status: fixed

- **Found by:** the independent test of the operations area.
- **Symptom:** after the documented step "Set `threads`", release 0.3.0 could neither take the backup for the upgrade nor start a node again.
- **Cause:** the manual listed the step before the upgrade, and 0.3.0 refuses a cluster file with an unknown key.
- **Fix:** the step follows the upgrade. Until it is taken, nodes that share a machine only run more threads than they should. Release 0.3.0 knows every other key in that list.
- **Test:** none remains, because the fault was in the manual. The reproduction, which follows the list with the binary of 0.3.0, passes.
