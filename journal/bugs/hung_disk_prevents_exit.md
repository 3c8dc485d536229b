# A node with a hung disk did not exit

- **Found by:** the independent test of the storage area.
- **Symptom:** It still ran 30 s after SIGTERM.
- **Cause:** A stop waits for the log's writes in flight, without a limit.
- **Fix:** A timer ends the process with status 1, 10 s after the hand-over or a fatal error. Abandoning the writes instead would
  unlock the directory while one can still land. The kernel can still delay the exit for an uninterruptible write.
- **Test:** `exits_on_a_signal_although_a_write_to_the_log_hangs` in `crates/lotus/tests/members/node_commands.rs`.
