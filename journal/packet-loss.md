# A node whose links lose packets hands over

## Problem

With 5% loss on one node's links, that node kept leading, at a p99 of 10 ms or worse. Most round trips are unaffected, so it never counted as slow,
and its silences were too short to make it erratic. No fault kind could show it either.

## Measuring the loss

| Option | Assessment |
|---|---|
| A high percentile of the heartbeats' round trips | 66 samples a second, of which 3 are hit, and load looks the same |
| Count the datagrams that time out | Most timeouts are needless, because acknowledgements only accompany the peer's output |
| **Gaps that the receiver reports, plus TCP's retransmissions less the duplicates that it reports** | Chosen. Both prove a loss. It costs one `getsockopt` per link in 10 ms |

Each end judges its own output, and says so in its heartbeats. A link is lossy above 1%. One tick counts at most two losses, so a burst changes nothing,
and detection takes at least four ticks. A node is degraded if all its links to voters in other zones are lossy, and it has at least two: one link's loss could be
either end's. The existing hand-over does the rest, and moves nothing if every node is lossy.

## Injecting it

Holding bytes back in the driver would only model TCP's recovery. `tc netem` needs privileges and cannot select one node of a local cluster.
A classic socket filter that returns 0 at random needs neither, and drops segments before TCP sees them. The driver drops datagrams itself.

## Results

With `loss=5` on one of three real nodes at 8,000 requests/s, that node handed over its four partitions in each of three runs, with no other change of leader and an outage of 6 to 7 ms.
The host was too busy to compare latencies: 5% of the requests missed the deadline without any fault.

On six nodes of a quiet host at 24,000 requests/s, the node handed over in the fault's first second, which missed 5% of its requests. Each later second had a p99 of 1.3 ms and missed none. One run.

The datagram path stays. It gave [a lower median](peer-datagrams.md) on 16 nodes, and whether it helps a sharded node, or under loss, has not been measured. The simulator
still does not run it. A benchmark with the fault `loss` does, on real sockets.
