# Short hops on sharded nodes

**Problem.** An acknowledgement passes a shard 0 nine times and another shard six times. Each hop waits for that thread's current iteration, and then for its own.
On six nodes with three threads each, iterations lasted 0.2 to 0.4 ms weighted by time, and up to 2 ms. The brief's opening second had a p99 of 4.6 ms against a goal of 2.5.

## Where the time goes

A temporary trace timed the phases of each iteration. At 1 million requests/s from 60,000 sessions, a node with three cores used:

| Work | Cores |
|---|---|
| Applying and replication | 0.8, which is 1.6 µs for each request and replica; 0.7 µs with 48 sessions |
| Sessions | 0.3 |
| Sends to members, 68,000/s at 10 to 12 µs each | 0.7 to 0.9 |
| Reads and polls | 0.3 |
| Shard 0's routing, log and sends to peers | 0.4 |

A send over loopback includes the receiver's TCP path, and its profile is flat. The entry into the system call is about 3% of it, so `io_uring` was not tried
[a third time](partition-count.md). Half of the sends go to sessions that have one request in flight, and nothing can merge those.

## Options

One run each on a 32-core EPYC host; runs with over 0.5% of steal time are left out. Figures are the p50 and p99 in ms. *Open* is the opening second on six nodes,
*sustained* the load above, and *burst* has 10,000 requests in a millisecond.

| Variant | Open | Sustained | Burst |
|---|---|---|---|
| Before: three gateways, two partition shards | 1.9, 4.6 | 3.3; 1.4% refused | 6.5 |
| A: no gateway on shard 0 | 1.9, 3.2 | 3.0; 1.9% refused | |
| A, and members' sends gathered for 500 µs | | 3.9; 1.6% refused | |
| All partitions on shard 0, two gateways | | 4.2; 2.1% refused | |
| B: A, peers every 50 to 60 µs, channels flushed within a turn | 1.6, 2.6 | | 7.4 |
| B with one partition shard and one gateway | 1.5, 2.5 | | |
| B without datagrams | 1.8, 2.9 | | |
| C: B, and standbys apply in the background class | p99 2.6 | 3.5; 2.5% refused | 6.8 |
| C, 8 sends in an iteration, and proposals every 150 µs | | 3.0; 10% refused | |
| **C with a gateway on shard 0 that makes 4 sends in an iteration** | | **2.8, 5.7; 0.1% refused** | **5.8** |

## Decisions

- **Shard 0 stays a gateway on small nodes,** because two cores cannot carry the sustained load. It serves only a few clients in each iteration.
- **Shard 0 sends to each peer more often,** by the number of peers. A node with one thread keeps 200 µs.
- **A standby applies last.** It is two thirds of all applying, and ran in the class above sessions and proposals. An [earlier attempt](send-order.md) found that
  the work is only moved. That holds at saturation, and on 16 nodes with one thread (3.9 ms with and without), but not for a burst.
- **Datagrams stay.** A send to a peer took 5.7 µs with them and 8.9 without.
- Small budgets on the other shards lose: they shorten the iterations, but the requests then expire in the sockets.
