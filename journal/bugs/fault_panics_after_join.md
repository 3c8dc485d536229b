# `lotus fault` panicked after a join from another directory

- **Found by:** the independent test of the operator's tools.
- **Symptom:** an index was out of bounds, although the fault named a listed node.
- **Cause:** it indexed the nodes of its cluster file with an id from the layout.
- **Fix:** an unlisted node counts as running.
- **Test:** `injects_a_fault_and_joins_with_a_cluster_file_that_lacks_the_seed` in `crates/lotus/tests/members/deployment.rs`.
