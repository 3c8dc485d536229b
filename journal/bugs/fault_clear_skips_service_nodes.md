# `lotus fault --clear` cleared nothing on nodes that `lotus up` had not started

- **Found by:** the independent test of the clients and connectors, as a lead.
- **Symptom:** the command succeeded, but a cut node stayed cut off.
- **Cause:** it took a node without a pid file for stopped, and started a second process, which failed on the directory's lock.
- **Fix:** a node whose data directory is locked counts as running.
- **Test:** `clears_the_faults_of_nodes_that_a_service_manager_has_started` in `crates/lotus/tests/members/deployment.rs`.
