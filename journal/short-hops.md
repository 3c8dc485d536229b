# Short hops on sharded nodes

**Problem.** An acknowledgement passes a shard 0 nine times and another shard six times. Each hop waits for that thread's current iteration, and then for its own.
On six nodes with three threads each, iterations lasted 0.2 to 0.4 ms weighted by time, and up to 2 ms. The opening second had a p99 of 4.6 ms against a goal of 2.5.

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
  I first left its 16 accepts in an iteration beside 8 reads, so a login storm could have piled up unread connections until they were evicted.
- **Shard 0 sends to each peer more often,** by the number of peers. A node with one thread keeps 200 µs.
- **A standby applies last.** It is two thirds of all applying, and ran in the class above sessions and proposals. An [earlier attempt](send-order.md) found that
  the work is only moved. That holds at saturation, and on 16 nodes with one thread (3.9 ms with and without), but not for a burst.
- **Datagrams stay.** A send to a peer took 5.7 µs with them and 8.9 without.
- Small budgets on the other shards lose: they shorten the iterations, but the requests then expire in the sockets.

## Tried afterwards

Each is added to the chosen variant. Every run with under 1% of steal time is listed; figures are the p99 in ms, or the refused share.

| Variant | Open | Sustained | Burst |
|---|---|---|---|
| The chosen variant | 25, 2.0 | 3.6% | 6.0 |
| I: a standby applies only in an otherwise empty turn, or after 4 ms | 2.5 | | 5.7 |
| H: I, in slices of a third of the length | 2.7, 4.2 | 7.9 | 5.6 |
| H, 2 sends in an iteration of shard 0 | 2.8, 3.2 | | |
| The same, and peers every 50 µs | 2.4 | | |
| H, 8 sends in an iteration of shard 0 | | | 7.1 |
| H, and a shard that is never idle gathers members' sends for up to 600 µs | | 1.2%, 7.1 | 6.5 |

None differs from the chosen variant by more than two of its own runs do, so none was kept. With seven threads at 2 million requests/s, a gateway on each partition shard
refused 1.8% instead of 0.4%, in runs with 1.3% and 0.7% of steal time. Larger nodes keep their separate roles.

In the two bad runs of the first row, the load generator's own lag had a p99 of 6 and 132 ms. The first sustained run on two other new virtual machines had 57 and 84 ms, and the runs after it 0.3.
I suspected the first touch of memory that the host has not backed. That does not explain it: after 48 GB had been touched, the third sustained run of `5b4d5d6e` still had a p99
of 177 ms without steal time, and the other two refused over 1%. The generator's lag was not recorded there; [later runs](many-sessions.md) point to it. So the chosen variant's 5.7 ms was one good run of 4 s, which no run of 10 s has repeated.

## What remains

The sustained load keeps the three shards 70 to 95% busy, and 2.2 of those cores do not depend on the batch size. A p99 of 3 ms needs a fourth core for each node, which one host of 32
cannot give to six nodes and the load, or half of the cost of applying. The peak of 2 million requests/s needs about four cores in any case.
A burst of 10,000 requests is about 4 ms of work for each shard, behind a generator that needs 1.3 ms longer than the burst to send it.
