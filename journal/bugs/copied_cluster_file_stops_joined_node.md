# A copied cluster file kept a joined node from starting

**Found by.** The independent test of the manual area.

**Symptom.** The operator's cluster file was copied to a joined node after `lotus admin set`. The node ran on without a
warning, and failed at its next start.

**Cause.** Only node commands added joined nodes to the file, and the file monitor did not look for its own node.

**Fix.** `set`, `write-files` and `apply-files --confirm` store the venue's nodes. For a file that was only edited by
hand, the node reports at once that it could not start again.

**Test.** `adds_joined_nodes_to_a_rewritten_cluster_file_and_reports_a_file_without_its_node` in
`crates/lotus/tests/members/reference_files.rs`.
