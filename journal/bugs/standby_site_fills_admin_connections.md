# A standby site took every admin connection of the primary's nodes

- **Found by** the independent audit.
- **Symptom.** With 256 partitions and one dead node, no operator command or probe reached the survivors.
- **Cause.** Each partition kept a connection of its own.
- **Fix.** A node's partitions share a pool for each node of the other site. The whole site gets half of a node's connections, assuming that both sites have the same limit on open files.
  **Cost:** with more partitions than connections, the lag grows by a round trip for each multiple. That starts at 63 partitions for each standby node between two sites of three nodes.
- **Test.** `leaves_half_of_the_connections_of_a_node_to_operators` in crates/lotus/src/commands/node/admin/site_link.rs.
