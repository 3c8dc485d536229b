# A feed thread behind one queue

## Problem

Subscribers were processes on the scheduler thread. With 350 of them on one node and 2,000 orders/s, 84 to 100% of that
gateway's orders were refused. One member's 64 retransmissions of 20,000 messages gave iterations of 300 ms and five
failovers. Each snapshot request was its own replay of the log: 350 at once took 13 s, and slow readers held 1.4 GB.
Readers also received `&mut Ledger`, and a failed history job stopped the node.

## Options

Only the chosen design was built, so the costs of the others are estimates.

| Question | Options | Choice |
|---|---|---|
| Hand-over | Immutable chunks allocated by the scheduler: a slice has about four events, so each pays a share of an allocation, a free on another thread and two locked instructions. A ring under a mutex: a preempted reader holds it. A single-producer queue (`rtrb`): one copy for each event and one release store for each slice | The queue. The shared chunks hold encoded bytes and live on the feed thread |
| Threads | Several with `SO_REUSEPORT`: a second node on the same port would no longer fail to start, and the limits for each session and firm and the shared snapshots would need locks. One for each node | One. A larger machine runs more nodes |
| Wakeups | An `eventfd` write for each turn. Spinning. A timer while events flow, and the `eventfd` after a pause | The timer, at first of 200 µs plus 10 µs for each woken reader, up to 600 µs |
| Logins | A round trip to the scheduler for each. A copy-on-write table in the scheduler's report | The table |
| ITCH | Translate on the feed thread, with a copy of the identifier tables. Translate in the ledger, only while there is a reader | The ledger, because the numbering is replicated state. Only the encoding moved |

A full queue drops output. The replica then counts as not current until it has sent a reset, and readers recompute the gap.

A snapshot is shared only by requests that precede the capture of its log, so it contains every order that its requester saw
applied on that node. Simultaneous requests therefore need two computations, and the second continues from the first one's state.

## Measured

Three nodes, six partitions and 22,000 requests/s, which gives each node the event rate of `steady` on 16 nodes. The host
was overloaded by other work, so only the threads' CPU time means anything, and even that varies with the batching that
contention causes. Each cell is the share of one core for each node, in two runs.

| `--subscribers` | Connections for each node | Scheduler | Feed thread |
|---|---|---|---|
| 0 | 1 | 68%, 32% | 13%, 6% |
| 66 | 45 | 38%, 37% | 14%, 18% |
| 660 | 441 | 39%, 37% | 59%, 55% |
| 3,500 (one run) | 2,334 | 26% | 50%, which was all it could get; the feed lagged by 3.5 s |

No run had a leader change or a refusal, with `order_deadline` at 500 ms.

## What went wrong

- A history job can get further than the queue. An ITCH reader then passed the end of a session that the feed thread
  did not know yet, in 3 of 6,000 simulated seeds. Readers now stop at the published position.
- Each firm's drop copy first kept 32,768 messages of its own, which is gigabytes for 350 firms. The limit is now shared.
- Two I/O loops share one descriptor limit. Giving the feed whatever the scheduler left let idle connections to the
  order port lock subscribers out. A reserved share then overran the limit, because an evicted connection keeps its descriptor
  during a TLS step.
- Treating a late report as a reason to reject requests turned every stall of 50 ms into `Unavailable`. Only heartbeats
  depend on the report's age now.
- `--retransmission-loop` still had 128 rejections in 9 s, and the late reports were a wrong guess at their cause. The
  replication fast path renewed no evidence of being current. With that fixed, there were none in 20 s. The simulator does not reproduce it.

## Where the time goes

`--subscribers 350` had a feed p99 of 8 to 26 ms, and 350 snapshots took 2.0 s. These figures are again CPU times of
three nodes on a busy host, one run each.

At 44 connections, its share of the 350 subscribers, a feed thread used 36% of a core, and 83% of that in the kernel.
Sixteen need 5.8 cores, and the readers' process most of another. But 16 schedulers, 8 generators, the recording subscriber
and the disk have 26 of the 32 CPUs. The feed threads were queueing for the other six. The snapshots had the same six CPUs,
for 2.5 s of computing (80 ms for each partition), 0.9 s of sending and 2.7 s in the readers.

| Change | Before | After |
|---|---|---|
| Only a channel with a cursor wakes the thread. Other output is taken every 20 ms, or when it fills a sixteenth of the queue | no reader: 6.1% of a core, 3,450 wakeups/s | 0.5%, 57 wakeups/s |
| The timer is 400 µs plus 25 µs for each reader, up to 1 ms. The mean delay grows by 0.1 to 0.2 ms | one reader: 9.9%, 3,340 wakeups/s; 44 readers: 1,340 wakeups/s | 7.6%, 1,940 wakeups/s; 820 wakeups/s |
| With feed readers, the benchmark starts half as many generators | 6 CPUs for the feed threads | 10 |
| Its readers skip a snapshot's orders by their headers, and parse in one buffer | 2.7 s of CPU | 0.8 s |

A wakeup costs 18 µs on this virtual machine, so the interval is the only large lever for a thread that has a reader.
An attempt to reproduce the shortage by confining three feed threads to one CPU showed nothing, because the busy host had
already made the log entries larger and fewer. The effect on the p99 was therefore not measured here.
On 16 nodes the 350 snapshots now take about 6.3 s of CPU. Populating new heap pages is 2.3 s of that, which the count above had missed.

In 20 s, `--slow-snapshots` raised a node's memory from 295 to 457 MB, and `--retransmission-loop` reached 281 MB. With these, and with
440 connections for each node, no activation of a scheduler exceeded 1,156 reductions. The activation of 234 ms in
[send-order.md](send-order.md) did not recur. Durations include preemption, and each reader process had a heap thread that could run on a
scheduler's CPU. That is fixed, but not shown to be the cause.

## Starting a drop copy

A firm's copy number is the sum of its sessions' report numbers, which the scheduler computed in one step. A counter for each
firm would cost every report a cache miss, and a background job would replay the log. The sum now yields, and a set of the
sessions already counted says which of the reports in between must be added.

## Runs of messages

Each native message cost a map lookup and a reference count on arrival, and two divisions and a socket write call for each subscriber. A channel now holds its native stream directly, and a subscriber on the feed port
copies up to 128 messages at once. The feed threads of three nodes take 190 ns per request without a subscriber, at 350,000 requests/s. The gain was not measured against the earlier code.

A replica without readers could stop publishing, because a new reader can get the gap from [recorded output](recorded-history.md). That was not tried: a subscriber's failover would then wait for a background job.

## 3,500 subscribers

That load gives each of 16 feed threads 437 connections. A round of sends took over 4 ms, so the polling interval's limit of 1 ms never let a thread rest. The threads share eight CPUs with the readers, the heap threads and the jobs.
A profile showed what follows. The starved readers left their input in the kernel, and half of the feed threads' time went to touching new socket pages; heartbeats came late, and the recording subscriber changed replicas 59 times.

| Change | One feed thread with 436 connections and a CPU to spare | Feed p99 there |
|---|---|---|
| None | 0.92 of a core, 0.24 in user code | |
| A login is checked once for each login table, and not twice for each send | 0.89, 0.20 | 12.0 ms |
| Streams with over 16 readers take turns, at 20 µs for each reader | 0.67 | a disturbed run |
| The heartbeat timer of a busy connection sends no messages | 0.53 | 10.2 ms |

Those are single runs on a busy host. The full load ran three times on an idle one, with all three changes and different delays. Times are in ms, with the percent of steal time in parentheses where it was not 0.

| Delay for each reader | Orders' p99 | Feed's p99 | Leader changes |
|---|---|---|---|
| The earlier code | 10.6 (1.0), 3.4, 3.0 | 385, 59, 63 | 23, 0, 0 |
| 0 | 7.6 (1.0), 2.6, 2.4 | 221, 69, 34 | 2, 0, 0 |
| 15 µs | 7.3 (0.7), 2.5, 2.7 | 47, 32, 46 | 0, 0, 0 |
| 25 µs | 5.4 (0.2), 4.9 (0.1), 3.2 | 47, 35, 32 | 0, 0, 0 |
| 40 µs | 3.8, 2.5, 3.4 | 38, 24, 32 | 2, 0, 0 |

**The orders' p99 follows the steal time, and no change of it was shown.** The pace halves the feed's p99 and removes its collapses. 20 µs was chosen, because a longer delay would cost latency on a node that has a CPU for its feed.
What stands in the way of a feed p99 of 10 ms is the CPUs: 7,000 connections, served every 9 ms, need 8 cores for the sends and about 3 for the readers, and have 8.
A lower priority for the feed thread was rejected by reasoning: its heartbeats would stop on any busy host.
