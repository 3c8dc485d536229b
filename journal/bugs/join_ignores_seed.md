# `join` ignored its seed in an existing directory

- **Found by:** the independent test of the operator's tools.
- **Symptom:** it failed once all nodes of that cluster file had been replaced.
- **Cause:** it contacted the seed only to fetch missing files.
- **Fix:** it also adds the nodes of the seed's layout.
- **Test:** `injects_a_fault_and_joins_with_a_cluster_file_that_lacks_the_seed` in `crates/lotus/tests/members/deployment.rs`.
