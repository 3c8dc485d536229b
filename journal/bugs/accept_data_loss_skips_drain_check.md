# `remove --accept-data-loss` started a drain that could not finish

**Found by.** The independent test of the fixes in the availability area.

**Symptom.** With another zone's only node dead, it waited for its whole timeout and left groups with four voters.

**Cause.** That path set the node's state before the check that `drain` makes.

**Fix.** Both start a drain through one function, which checks first.

**Test.** `refuses_a_drain_that_a_dead_node_would_keep_from_finishing` in `crates/lotus/tests/members/node_commands.rs`.
