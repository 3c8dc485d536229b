# Several gateways in one node

## Problem

Reading, tracking and answering requests took a fifth of a node's one thread, and FIX and TLS take far more. Gateways on their own cores had doubled the rate
as separate nodes. A member sees one address for each node, and its limits are stated for that address.

## Decision

**To the cluster each gateway shard is a gateway of its own**, with its own fences, streams, sessions and leases. A login at another shard is then a login at
another gateway, and a shard that is missing after a restart is a gateway that has died. The ledger already decides both.

The `GatewayHub` holds only what a member could otherwise multiply, or would see differ at one address.

| State | Shared as | Cost to a request |
|---|---|---|
| A session's and a firm's rates, and the login rate | one atomic word each | one compare-and-swap for each rate that is set |
| Which FIX session is logged on, so that the first of two connections stays | a map under a lock, at a logon | none |
| The connections and open routes, for `status`, the console and a stop | the same map, and a counter for each shard | none |

Each shard announces its own leases. If the node's presence process did, it would renew those of a stalled shard for good, and would take a close that the stall
has caused for the member's own.

**The shards at which a firm has a connection divide its window equally.**

## Options

None of these was built.

| Option | Why not |
|---|---|
| Move each connection to the shard of its session's or firm's hash, and share nothing | The socket and its TLS state would change threads after the login. One firm could never use two cores, and 16 busy sessions hash unevenly |
| Divide each rate by the number of shards | A firm with one session would get a fraction of its rate |
| Each shard takes tokens in batches | It saves a cache miss only for a firm that is busy on several shards, and strands tokens, so the stated burst would no longer pass |
