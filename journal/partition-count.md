# Partitions per node, and other trade-offs at the open

## Problem

In the 600,000 second a node's time went 41% to processes, 44% to sending and 10% to reading, and an iteration lasted 0.5
to 0.7 ms, weighted by time. A request waits for about six iterations. An iteration has a fixed cost for each peer and each
replica that has work, and the variable work stretches it, so a small saving in either is multiplied.

## Variants

Commit `c9f3fec` has an environment switch for each, and `3813ff0` removes them. The load is `open --seconds 2 --sessions
15000` on 16 nodes. **These are single runs on a host with varying steal time**, so only the large differences count. The
floor's p50 at this rate was 1.74 ms.

| Variant | p50 of the steady second, ms | p50 of the peak | Refused | Steal, ticks |
|---|---|---|---|---|
| Four partitions per node, first and last run | 1.60, 1.54 | 4.97, 5.70 | 27,724, 38,854 | 33, 81 |
| **Two partitions per node** | 1.53 | 4.05 | 1,647 | 13 |
| One partition per node | 1.47 | 3.72 | 1,095 | 12 |
| Busy sessions connected to their instrument's leader | 1.43 | 3.66 | 19,546 | 54 |
| One `io_uring_enter` for an iteration's reads, and one for its sends | 1.66 | 4.87 | 5,653 | 16 |
| Sends gathered for 500 µs instead of 200 | 1.86 | 4.88 | 6,652 | 14 |
| Sends never gathered | 1.57 | 5.27 | 6,609 | 15 |
| Standbys apply in the background class | 1.67 | 5.12 | 22,071 | 38 |
| Fat LTO with one code unit | 1.59 | 4.50 | 10,655 | 21 |

## Decisions

- **Two partitions per node above eight nodes.** That also halves the attaches of a login, and took a node from 230 to
  160 MB. One per node is faster still, but a failed node's whole load would then move to one successor, and balancing
  would have nothing to move. Small clusters keep four, because the count is fixed and they may grow.
- **Background attaches at half the rate**, which with half the partitions is the same number of sessions per second. In a
  login storm the worst second's p50 went from 3.3 to 2.2 ms (one run each).
- **Readiness I/O stays.** The entry into a system call is under 1% of the profile; the TCP stack is the cost, and `io_uring`
  runs the same one. Multishot receives were not built.
- **Connecting to the leader** is the largest gain after the partition count. It needs nothing from the venue, but a member
  must hold a session per leader and follow failovers, and the client library does not do that.
- **Deferred applying was dropped.** In three alternating runs on a quieter host the peak's p50 was 4.2, 4.8 and 5.3 ms with it,
  and 3.7, 4.6 and 6.9 without. Under a sustained load the work is only moved. `hot` at 600,000/s may gain: the median of its
  seconds' p50 was 2.9 against 4.3 ms, with as many refusals.
- **Fat LTO was dropped**: the build took nine minutes instead of two, on a machine that was busy for part of that time.

The same commit has switches that were run only to see that they work, or not at all, and are **not yet timed**: separate
gateway nodes, widely spread replica sets, 512-byte log blocks and two writes in flight.
