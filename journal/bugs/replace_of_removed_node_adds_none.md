# `replace` of a removed node succeeded, but added none

- **Found by:** the independent test of the fixes of operators' commands.
- **Symptom:** After `remove N` from another directory, `replace N` printed "removed" and exited with 0.
- **Cause:** The fix of `interrupted_remove_blocks_up` took every removal that the cluster file lacked for that of an interrupted run.
- **Fix:** `replace` completes a removal only if this directory has recorded its new node, and that is a member. Otherwise it fails, as it does with a current cluster file.
- **Test:** `repeats_a_removal_and_starts_a_cluster_whose_file_lacks_it` in `crates/lotus/tests/members/node_commands.rs`. It had expected the wrong
  success, and now checks `replace` without and with the record.
