# The console showed "Healthy" while every disk was stalled

- **Found by:** the independent test of the console area.
- **Symptom:** No order committed, and both the console and `lotus status` counted every partition as trading.
- **Cause:** They only checked for a leader.
- **Fix:** A partition is not trading while its leader has uncommitted entries and no majority acknowledges them. A first attempt
  relied on the replicas' `stalled` state, which is never reported when all disks stall at once. A partition shows the stall from
  its first write on.
- **Test:** `is_neither_ready_nor_trading_with_stalled_disks` in `crates/lotus/tests/members/node_commands.rs`.
