# Failure detection: interval, timeout and clock offset

## Problem

A pause or cut must be noticed well within 100 ms, without false suspicion, while an idle member of
a 16-node cluster uses under 5% of a core. Deadlines of 5 ms cross nodes, so each link also needs a
clock offset, with a goal of 100 µs.

## Measurements

Sixteen transport-only processes on loopback, driven by a minimal `mio` loop written for this
measurement, on a 32-vCPU virtual machine with a load average of 13 to 20 from compilers. Variants
alternated, three runs each of 4 or 6 s. CPU is the median over nodes; the offset error is the median
of `now - convert_time(now)`, which is exact here because all processes share one monotonic clock.

| Interval | Ticks | Write order | CPU, % of a core | Wakeups/s | Offset error, µs |
|---|---|---|---|---|---|
| 5 ms | aligned | fixed | 8.4, 9.6, 9.9 | 829-868 | 146-172 |
| 10 ms | spread evenly | fixed | 8.6, 9.4, 8.4 | 1,202-1,241 | 256-276 |
| 10 ms | aligned | fixed | 4.2, 4.9, 5.4 | 419-451 | 174-211 |
| 15 ms | aligned | fixed | 3.3, 3.6, 3.5 | 280-284 | 215-225 |
| **15 ms** | **aligned** | **rotating** | 3.4, 3.9, 3.7 | 289-302 | 174-180 |

No run had a suspicion, with a 60 ms floor, and no sampled conversion was late.

- The first guess was 10 ms: 1,500 sends a second at 7 µs should cost about 1%. That was wrong by a
  factor of four or more, and 10 ms missed the target in one run of three.
- Aligning all nodes' ticks to wall time nearly halves the cost by itself, because a node reads
  several heartbeats per wakeup.
- 15 ms with a 60 ms floor detects in at most 75 ms.

## The offset

The midpoint estimate of NTP can be late, which would accept an order after its deadline. The
estimate is therefore the greatest lower bound (local send time minus remote read time), aged at
400 ppm. Pauses and queueing can only produce worse bounds, which are ignored.

A heartbeat is timestamped before the turn's writes, so the last of 15 is stale when it leaves.
Rotating the order gains about 40 µs. At the moment a link came up the median error was 86 to 95 µs,
from its calibration round trips. The idle steady state, 180 µs with a p99 of 310 µs, misses the
goal, on the safe side. An off-tick probe per peer should close the gap, but costs wakeups from the
CPU budget, and was not built.

## Rules that came from reasoning about faults

- "A reset counts at once" conflicts with "a node that was paused suspects nobody": a node that
  wakes after 3 s finds all its links reset. The second rule wins, or that node would campaign for
  every group and tell its sessions to move.
- "Isolated" first meant "reaches no majority of nodes". With zones of 2, 1 and 1 nodes, losing the
  first would have made both survivors send their sessions away although every group has a quorum.
- Round trips that span a pause or a cut are not sampled. One would raise the timeout just when the
  next fault is most likely.

## Idle links

With a heartbeat on every link at every tick, an idle node's cost grew with the cluster ([counts](cluster-size.md)). Only
the last option was built; the others were rejected by counterexample.

| Option | Why not |
|---|---|
| 15 ms between the voters of a group, 250 ms elsewhere | a cut between a gateway and a leader, or around a gateway, takes 300 ms to notice |
| Also 15 ms for a second after any data | at 64 nodes and 2 requests per second and link, every link stays at 15 ms |
| A sender expects any input after its frame | a heartbeat that crosses the frame satisfies it, although the frame was lost |
| **An end declares itself idle with its count of received frames; an overdue link causes probes** | chosen |

Each step of the probes closes one case. A node that is cut off must learn it from all links, not only from its four
monitored ones. The other nodes must drop a paused leader's claims. And only the dialer can start a relay, but after a
one-way cut it may be the end that expects nothing.

- The first version took a repeated idle declaration for a sign of life. After a one-way cut the peer's idle heartbeat
  then restarted the timeout, and the relay missed its 110 ms. A repeated declaration now answers nothing.
- With a node count that is a multiple of three, the placement consists of closed triples, and a cut around one touches no
  monitored link. Idle heartbeats are spread over the 16 ticks so that one of them is soon overdue. Without traffic, three
  of 15 nodes notice within 150 ms instead of 75.
- An idle link's clock bound is up to 240 ms old, so it has aged by up to 96 µs. The first frame carries a heartbeat,
  without which the age could be twice that.
- At first every node forwarded every report, which is cubic when a zone fails. On a host with a load average above 100, an idle
  node of 64 sent 57 kB/s, against 17 at 32 nodes. A link now has one unanswered probe, and only the reporter's monitored peers
  send more.
