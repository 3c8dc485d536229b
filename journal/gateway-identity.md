# The identity of a gateway

**Problem.** Fences, attaches, streams and FIX positions named a gateway by its `NodeId`. Two gateways of one node, one per core, would have fenced each other.

| Option | Cost |
|---|---|
| A node and a shard in two fields | New variants of four logged commands, and a migration of snapshots. An idle session no longer fits its 32 bytes |
| Ids that the control group assigns | A gateway could not start without a control quorum |
| **One `u16`: 128 × shard + node** | Tables that the id indexes have gaps: at most 4,096 entries |

**Decision.** The packed id. A cluster has at most 128 node ids, so every stored `NodeId` already is the id of that node's shard 0, and nothing is migrated.
A leader iterates over a list of its gateways, not over the table. A stream's frame header has one more byte, the shard; the link tells the node.

Presence needed no change: a lease names its login, and no gateway. A node's presence process only has to collect the announcements of all its gateways.
