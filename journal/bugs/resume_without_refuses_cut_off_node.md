# `resume-without` refused a cut-off node whose admin port answered

Status: fixed

- **Found by** the independent test of the consensus area.
- **Symptom.** The command failed with "node 0 is running", although no peer reached node 0.
- **Cause.** It required that the named node's admin port is silent.
- **Fix.** It tests only the links of the nodes that are not named, and resumes no replica on a named node.
- **Test.** `resumes_a_moved_node_only_once_its_old_machine_is_erased_and_also_beside_a_cut_off_node`.
