# A removed node hid the joined nodes from commands

- **Found by:** the independent test of the tools area.
- **Symptom:** `admin connections` sometimes omitted the sessions of a joined node.
- **Cause:** Commands used the first layout that arrived, which could be that of a removed node.
- **Fix:** Admin commands use the newest layout of all responsive nodes. Members' commands, which must not wait for a paused node,
  use the newest of the first majority.
- **Test:** `lists_the_nodes_of_the_newest_layout_although_an_old_one_arrives_first` in
  `crates/lotus/tests/members/node_commands.rs`.
