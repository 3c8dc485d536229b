# The placement planner: fewest moves, never two replicas in a zone

## Problem

Replicas must leave dead and draining nodes, fill new ones and follow load. Every move copies a day's
journal and every hand-over risks a refusal, so a healthy cluster under ordinary load must see none.

## Which replicas move

- Recomputing the [founding placement](placement.md) for the new node list keeps five peers per node, but
  shifts the range of every node in the zone. It was not built.
- Chosen: move only what must move, and break ties by the number of new replication peers. In the
  planner's model of 16 nodes, a join copies 10 replicas, all to the new node. Tests bound the peers per
  node at 10 after a heal, a refill or a join. Adding the peer count to the replica count, instead of using it
for ties only, healed unevenly: up to 16 replicas were copied for a node that held 13 at most.

A lost zone is not healed into the other two. That would add half to their load during an outage, and a
second zone failure could then lose acknowledged orders instead of only stopping.

Joins made zones uneven enough for one to hold most nodes. The simulator then found that such a zone, cut
off, did not consider itself isolated and kept its sessions. The rule now also counts zones.

## When load moves a leader

`steady` gives the busiest instrument 8,000 of 120,000 requests per second, so its node leads about twice
the mean of 7,500. A relative threshold alone would therefore move leaders in every benchmark run.

| Rule | What it excludes |
|---|---|
| The minimum over 3 s counts | the one-second opening burst |
| The busier node must lose 10,000 messages per second | `steady` |
| The gain is measured on the busier of both nodes | moving one hot partition back and forth |
| 1.5 times the mean, and an eighth of the node's load | noise at high, even load |
| A move for counts adds at most half the threshold | count balancing undoing load balancing |

## When load moves a standby

Every replica applies all of its partition's load, and the founding placement gives neighbouring partitions the same three
nodes. Two hot partitions with different leaders therefore saturated those nodes while others were idle, and nothing moved.

One weighted sum of led and applied load was the first idea. On three nodes, where everybody applies everything, it stays
below 1.5 times the mean and no longer separates hot leaders. So applied load has a second rule with the same thresholds. It
moves only standbys, which changes no led load, so the two rules cannot alternate.

| Rule | What it excludes |
|---|---|
| The minimum over 10 s counts | copying a day's journal for a short peak |
| A new replica stays for five minutes | following a load that moves between partitions |
| A move for counts obeys the applied load too | returning the hot replica; a light one goes back instead |

In the simulator, two busy partitions on three of six nodes end on all six, and stay there when the load ends. A single hot
partition still shares its nodes with light ones, because moving one of those gains less than an eighth. No throughput was measured.
