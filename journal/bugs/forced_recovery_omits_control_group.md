# A forced recovery reported success without recovering the control group

- **Found by:** the independent test of the snapshot and archive fixes.
- **Symptom:** damage had emptied the only survivor's control log. `force-recovery --majority-lost` exited with 0, and `revoke-login` then failed.
- **Cause:** the command looked for groups without a survivor only among the partitions.
- **Fix:** it also names the control group, exits with 1, and states the next step: a forced recovery without `--majority-lost`, once the empty nodes run.
  In the reproduction, that step kept the earlier revocation. An empty replica still cannot become a sole voter, because it knows no configuration.
- **Test:** `fails_a_forced_recovery_that_leaves_the_control_group_without_a_survivor` in `crates/lotus/tests/members/operations.rs`.
