# A firm trades in a partition that was down during `kill-switch engage`

Status: fixed

- **Cause:** only the command's repetitions carried the switch, and they ended at its timeout. `halt --all` had the same fault.
- **Fix:** nodes [record both in the control group](../operator-command-order.md), from which every leader copies them.
- **Test:** `applies_a_kill_switch_and_a_halt_that_a_partition_has_missed_and_their_releases` in `lotus-sim`.
