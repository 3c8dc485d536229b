# A node with an old data directory waited forever for most nodes to upgrade

**Found by.** A lead of the independent test of the operations area.

**Symptom.** A removed node did not exit, and a member did not start if most nodes of its saved layout were gone.

**Cause.** The wait counted only connections with the members of that layout.

**Fix.** It asks the peers about a removal, as a running node does. It also ends once a peer has control records, which shows that
some node has seen the majority. A new node with an empty disk has none.

**Test.** `stops_a_node_that_was_removed_before_its_upgrade` and
`upgrades_a_node_that_reaches_an_upgraded_peer_but_not_most_nodes` in `crates/lotus/tests/members/storage/upgrade.rs`.
