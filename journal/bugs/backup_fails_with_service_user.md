# `lotus backup` failed when nodes ran as a service user

**Found by.** The independent test of the manual area.

**Symptom.** Root ran the documented command, and each node answered "Permission denied".

**Cause.** The caller created the backup directory, and the nodes had to create their copies in it.

**Fix.** Root asks each node for its user (`GET /backup/owner`) and creates that node's copy directories for it, so user
ids may differ between machines. Any other caller must be the nodes' user, as it must be to read the copies.

**Test.** `backs_up_nodes_that_run_as_a_service_user` in `crates/lotus/tests/members/deployment.rs`.
