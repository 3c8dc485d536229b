# `replace --host` adopted a stopped node

**Found by.** The independent test of the operations area.

**Symptom.** With the address of a stopped gateway of another zone, it removed the old node and added none to its zone.

**Cause.** Any stopped joined node with that address passed for an interrupted registration.

**Fix.** That node must have the requested zone and roles, also for `add-node` and `join`. For `replace` it must also hold no
replica, unless the command has recorded it.

**Test.** `refuses_a_stopped_node_that_joined_earlier_as_a_replacement` in `crates/lotus/tests/members/node_commands.rs`.
