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
| Wakeups | An `eventfd` write for each turn. Spinning. A timer while events flow, and the `eventfd` after 1 ms without any | The timer: 200 µs, plus 10 µs for each woken reader, up to 600 µs |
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

## Remaining

When a firm's drop copy starts, the scheduler sums the report numbers of that firm's sessions in one step.
