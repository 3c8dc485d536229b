# Two of five nodes converted their data directories

Status: fixed

- **Found by:** the independent test of the operations area.
- **Symptom:** nodes 0 and 1 started the new release, node 1 stopped, and node 2 started. Nodes 0 and 2 converted their directories, so 0.3.0 could not start them again.
- **Cause:** `wait_for_majority` counted every peer that had ever connected.
- **Fix:** it counts the peers that have a link now and are not suspected. One that leaves the wait first connects again as a running node.
- **Test:** `counts_no_upgraded_node_that_has_stopped_again`.
