# Placement: contiguous ranges instead of a spread

## Problem

Each group needs three voters in three zones, with even leader and replica counts, also when zones
are uneven (16 nodes are 6, 5 and 5). A node writes once per peer per turn at 7 µs a write, so it
should replicate with few nodes; but its groups should not all fail over to the same one.

## Options

Only the chosen one was built.

- Round-robin within each zone balances replicas, but with zone sizes 6 and 5 a node in the larger
  zone shares groups with all ten nodes of the others.
- Fixed triples give two peers each, but cannot use a sixteenth node.
- Chosen: give each node a replica quota, then lay the quotas out as contiguous ranges of groups
  (McNaughton's wrap-around rule). This works for any number of zones.

Contiguous ranges leave few choices of leader, so leaders are assigned by an optimal semi-matching
and not greedily. Successors alternate between a group's two followers, which adds no peer.

## Result

For every size from 3 to 64 nodes in three zones, with four groups per node, a test checks that each
node leads exactly 4 groups, has at least 2 successors and at most 5 replication peers. The cost of
few peers is that a failed node's load moves to two or a few nodes, not to the whole cluster.
