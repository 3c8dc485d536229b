# A removed node with a hung disk never exited

- **Found by:** the independent test of the availability area.
- **Symptom:** It reported the state `removed`, and kept running.
- **Cause:** The node stopped only once it had saved the layout, so the exit timer never started.
- **Fix:** The main loop limits that wait to between 1 and 2 s, and the exit timer bounds the rest of the stop. A node that starts
  again without the saved layout learns of its removal from its peers. Cost: one clock read per iteration of the loop.
- **Test:** `exits_after_its_removal_although_its_disk_hangs` in `crates/lotus/tests/members/node_commands.rs`.
