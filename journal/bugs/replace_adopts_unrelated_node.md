# `replace` took an existing node for the replacement

**Found by.** The independent test of the fixes in the availability area.

**Symptom.** With the address of a node that had joined earlier, it removed the old node and added none.

**Cause.** The fix of `replace_cannot_be_repeated` took any running joined node of that zone for the node of an
interrupted run.

**Fix.** A running node counts only if this directory has recorded it for the unconfirmed `replace`. From another
directory, finish with `remove`.

**Test.** `refuses_a_running_node_that_joined_earlier_as_a_replacement` in
`crates/lotus/tests/members/node_commands.rs`.
