# Two nodes with critical disks could not be replaced

**Found by.** The independent test of the availability area.

**Symptom.** Neither `replace` finished, and the market stayed stopped beside two new nodes with free space.

**Cause.** The first move waited until every remaining replica was ready, which one on a critical disk is not. The planner
amended a move under way only for a dead voter, so the second move waited for the first.

**Fix.** The planner also amends a move for a draining voter that is not ready. The first command still ends only with the second,
because an old replica is kept until all remaining ones hold the whole history.

**Test.** `amends_a_move_for_a_draining_voter_that_keeps_it_from_finishing` in `crates/lotus-placement/src/planner/tests.rs`.
