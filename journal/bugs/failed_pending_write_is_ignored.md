# A node ignores a failed write of its pending changes

Status: fixed

- **Found by** cluster seed 3,301,068 at `a842b998`.
- **Symptom.** The write of a halt or kill switch that waits for the control group failed, and the node neither stopped nor logged it. A restart before the next attempt would have forgotten the change.
- **Cause.** Every failure of that write was treated like a full disk, and repeated at the next activation.
- **Fix.** Any other error stops the node, like that of every other write.
- **Test.** `stops_a_node_that_cannot_write_its_pending_changes` in `crates/lotus-sim/src/tests/storage.rs`.
