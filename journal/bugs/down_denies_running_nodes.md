# `lotus down` denied that nodes were running

**Found by.** The independent test of the manual area.

**Symptom.** For nodes from `lotus node`, it printed "No node was running." and exited with 0.

**Cause.** It knew only the pid files of `lotus up`. The warning of `lotus journal` about a running cluster had the same
mistake.

**Fix.** Both test the data directories' locks. `down` fails if a node that it did not start holds one, and says that it
cannot see other machines.

**Test.** `fails_to_stop_nodes_that_a_service_manager_runs` in `crates/lotus/tests/members/deployment.rs`.
