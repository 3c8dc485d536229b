# A command whose first read stalled reversed a later one

- **Found by:** the independent test of the schedule and command fixes.
- **Symptom:** `reference-price`, `set` or `kill-switch` waited 5 s for a paused node, and then overwrote a confirmed, later command.
- **Cause:** each took its start after that read.
- **Fix:** the timer starts first. If the read of `set` takes 1 s, any change of the settings since its start is a conflict.
  Applying that to every read would fail simultaneous changes of different keys.
- **Test:** `reverses_no_command_that_completes_during_its_first_read` in `crates/lotus/tests/members/concurrent_commands.rs`.
