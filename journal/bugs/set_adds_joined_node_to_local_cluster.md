# `lotus up` started a node that belongs to another directory

**Found by.** The independent test of the fixes in the administration area.

**Symptom.** A node had joined a local cluster from its own directory. After `admin set`, `lotus up` started a second
instance of it, and failed.

**Cause.** The fix of `copied_cluster_file_stops_joined_node` stores every node in the cluster file. That also wrote
each one's node file, and a local cluster ran every listed node. `remove` and a later `join` had the same mistake
before.

**Fix.** Only the command that adds a node writes its node file, and a local cluster runs a joined node only if it has
that file.

**Test.** `starts_no_node_that_joined_from_another_directory` in `crates/lotus/tests/members/deployment.rs`.
