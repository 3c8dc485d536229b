# An abandoned copy corrupted a completed backup

- **Found by:** the independent test of the operations area.
- **Symptom:** The leader paused during `backup --since`, and a second run completed the backup at the next leader. When the first resumed, `verify` and `restore` refused that backup.
- **Cause:** Both nodes wrote under the base's copy name and opened their files by path, and nothing can stop a paused node.
- **Fix:** Each run gives each node a directory with a random name, and moves a copy into the backup once the node has answered. A node never learns a path of the backup itself, so this also holds for nodes of 0.4.0. Canceling the copy on the node would not suffice: it can pause between the check and the write. A node that resumes can create its directory again; no reader opens it, and a later run ignores it.
- **Test:** `keeps_a_backup_intact_when_a_node_continues_the_copy_of_an_earlier_run`.
