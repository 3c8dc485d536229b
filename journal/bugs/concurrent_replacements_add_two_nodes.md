# Two concurrent `replace N` each added a node

- **Found by:** the independent test of the fixes of operators' commands, as a lead.
- **Symptom:** both succeeded, and the zone had one node too many.
- **Cause:** the record of the new node was read before, and written after, the lock of the directory.
- **Fix:** it is checked and written under that lock, and the second command fails. Commands with different directories share no record, so each still adds a node.
- **Test:** `adds_one_node_for_two_queued_replacements` in `crates/lotus/tests/members/concurrent_commands.rs`.
