# A restored node without `restored-reference.json` revived a revoked firm

**Found by.** The independent test of the operations area.

**Symptom.** Nodes that got every documented file but not that one started normally, with the firm active and default limits.

**Cause.** Only the presence of the file said that the cluster was restored.

**Fix.** `restore` writes `restored = true` into the cluster file. A node without the file then
[imports nothing](restored_node_needs_records_again.md), and names it. A mark in the data directories was rejected, because a node with an empty disk can import too.

**Test.** `imports_nothing_after_a_restore_without_the_restored_records` in `crates/lotus/tests/members/storage/copies.rs`.
