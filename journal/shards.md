# Shards

**Problem.** A node was one scheduler thread. Three nodes held a p99 of 5 ms up to 200,000 to 300,000 requests/s and saturated near 600,000, however many cores they had.
Every local change together gave 1.5 times the rate. A prototype that spins for the measured costs gave 3.3 times with three threads.

## The design

A *shard* is a `Runtime` on its own thread, with its own `Node` value. Shard 0 owns everything that exists once: the peer links, the write-ahead log and the control group.
Every other shard has a *mirror* of each of those three handles, with the same type and methods. The code of partitions, replication and gateways therefore does not know about shards.

| Role | Owns | Reads through a mirror |
|---|---|---|
| Shard 0 | links, failure detection, log, control group, placement decisions | |
| Partition shard | its replicas and books, their evidence of commits, presence leases, a queue to the feed thread | `Peers`, `Journal`, `Control` |
| Gateway shard | its sessions, under its own `GatewayId` | `Peers`, `Control` |

`ShardLayout` assigns the roles at each start. With one thread, shard 0 has all of them and no channel exists.

Mirrors talk through *channels* of batches. A turn appends to one batch, and the driver publishes it after the turn, as it does socket output. That costs one atomic operation for each turn instead of each message,
lets a failed turn publish nothing, and lets the simulator delay it.

## Options

| Option | Verdict |
|---|---|
| Lanes: each partition shard has its own links | The lane count must be equal on all nodes, so one thread would pay for several links per peer, or a cluster could never use more cores than at its creation. Each lane needs its own handshake, relay, clock offset and failure detection. Gateway shards need a mirror anyway |
| One link per peer on shard 0, and mirrors (chosen) | The design notes said that a central network thread would saturate. The estimate at 3 million requests/s is 400 MB/s of peer bytes and 144 MB/s of log per node, about half a core, because its system calls per iteration do not grow with the rate. It adds two thread hops to each network hop |
| One log per shard | The disk layout would depend on the thread count, and syncs would multiply |
| One copy of the control records behind a lock | A record could change between two reads of one activation, which breaks the compare-and-set of the trading days. Each shard gets an immutable snapshot instead |
| Reference data, days and presence only on shard 0 | They call into ledgers synchronously. A copy on each shard keeps that code as it is |

## Stalls

Shard 0's heartbeats must not hide a stalled shard. After a short stall it withdraws that shard's claims of leadership. After a failure timeout it stops running itself until the shard continues.
The other nodes then see a paused node, which every guarantee already covers. Pausing at once would make each hiccup of any thread a failover of all partitions.
