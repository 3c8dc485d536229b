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

## What the first build showed

Three nodes on a 32-core EPYC host, `--scenario throughput`, one run each:

| Threads per node | Requests/s | p50, p99 in ms |
|---|---|---|
| 1, pinned | 500,000 | 3.2, 5.6 |
| 5, pinned | 500,000 | 1.2, 2.3 |
| 5, pinned | 1 million | 1.6, 3.3 |
| 5, pinned | 1.5 million | 1.9, 4.1 |
| 7, sleeping | 1 million | 2.8, 7.6 |
| 1, sleeping | 20,000 | 0.9, 2.1 |
| 7, sleeping | 20,000 | 1.7, 2.7 |

- Shard 0 worked for 66%, 69% and 71% of the time at the three rates. Its batches grow with the load, so that share says little about its limit.
- **The cost:** without spinning, each thread hop is a wakeup, and a lightly loaded cluster's median rises by 0.8 ms.

## Where the limit went

One run each, with the default of seven pinned threads unless stated:

| Load | p50, p99 in ms | Refused |
|---|---|---|
| 2 million/s | 2.1, 4.3 | 0 |
| 3 million/s | 3.2, miss | 6% |
| 2.5 million/s, six threads, three runs | 2.6 to 2.7, 12 or miss | 0.7 to 4% |
| The same with `durability=written` | 1.2, 1.9 | 0 |
| `hot`, 1.2 million/s | 2.8, 4.9 | 0 |

Above 2 million/s the limit was the synced write of the log, which waited behind the archive's writes; the shards were 45 to 75% busy. I had expected shard 0 or the partition shards to saturate.

**The roles of a small node were wrong.** With two or three threads, shard 0 was at first the only gateway. Under 60,000 sessions and 1 million requests/s on six such nodes it was 97% busy, three quarters of that in the kernel,
while the partition shards were 14% busy, and 69% of the requests were refused. The split of two fifths comes from 48 busy sessions, whose sockets are cheap. Now each shard of such a node is also a gateway.
Larger nodes keep separate roles. Whether they should too is not measured: it would suit many sessions, and triple the frames that shard 0 routes.

**The release is slower than those single runs.** In three runs of `72d19428` on another host of that type, 2 million/s had a p99 of 8.5, 9.4 and miss, and `hot` refused 3 to 58%.
Recorded history, cancel jobs and smaller archive pieces had been added in between, and the host was noisier. The two commits were not timed against each other, so the cause is open; recorded history, which adds 4,200 instructions per request and more writes to the same disk, is the first suspect.
With gateways on every shard, the 60,000 sessions at 1 million/s lost 0.15%, 0.14% and 8% of their requests instead of 69%, at a p99 above 140 ms.

## Mistakes

- I first let every admin request for a shard pass through shard 0, so that a stalled node would answer nothing. That tripled the requests on the busiest thread; a test of the console's cost caught it.
- One shared set of unrecorded kill switches would have lost one: a shard that is ahead removes it on seeing its record, and a shard that lags then has neither. Each mirror has its own copy.
- With `order_deadline=1us`, every shard counted as stalled and no partition kept a leader. The limit is now at least 2 ms.
- Dealing partition `p` to shard `p % n` puts all leaderships of one of three nodes on one of three shards. They are dealt in order of the node's rank among the founding voters.

## Directed tests on shards

The simulator's directed tests had one thread. With four, 46 of 378 failed. None was a wrong answer.

| Tests | Cause | Change |
|---|---|---|
| 40 | the harness reached only shard 0, or one gateway | the helpers reach the partition's shard, or all |
| 2 | the scenario needs one thread to be the bottleneck | they set one thread |
| 1 | a mirror learned only from a peer's next heartbeat that a request had ended the link's idleness, so a login waited for a paused leader until it was suspected | the source sends the view after such a request |
| 1 | a mirror learned of a congested link only at the periodic check: 4.3 MB unsent, against under 2 MB with one thread | also after each 256 KiB: 2.5 MB |
| 2 | an election takes one more sync, presumably because the votes of two shards do not share a write | sharded runs allow it |

Odd seeds of directed tests now run on four threads.

**The fault check that "did not finish"** had a timeout of 200 s. A repetition of its minute of load took 165 s, of which 85 were the replays and the export.
It found a race in the check itself, which stopped the cluster while a replica was returning to a drained node. It now waits for such moves.

## Not built

- The planner balances nodes, not shards, and a replica never moves between shards. After moves, or on a node that has joined, the shards can have unequal shares.
- No fault of a real node stalls a single thread. Only the simulator does that.

## Does recording lower the rate?

Commit `2eabb2e3`, the last before the recorded history, alternated with `ce71787f` on three nodes under `throughput`. The host withheld up to 15% of the CPU time, so the
latencies decide nothing. The later commit used more CPU time per request in five of six pairs.

| Rate | Figure | `2eabb2e3` | `ce71787f` |
|---|---|---|---|
| 1.5 million/s | µs per request; steal in % | 9.2, 10.6, 9.3; 0.6, 13, 6.9 | 9.6, 12.3, 11.4; 1.8, 13, 10 |
| 2 million/s | the same | 7.0, 10.8, 9.4; 0.7, 15, 12 | 8.2, 11.9, 9.1; 1.2, 13, 4.2 |

In its quiet run the earlier commit had a p99 of 5.6 and 7.1 ms, so recording alone does not explain the distance from the 4.3 ms above.
