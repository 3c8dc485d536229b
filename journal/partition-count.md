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

## Repeated with three runs each

The switches are in commit `703f7af`, after [the work on the request path](request-path.md), and the load is the same. Variants
alternated until each had three runs with at most 20 ticks of steal time. Ten runs had more, and are left out. Figures are
the median and the worst, in ms.

| Variant | Steady second, p50 | p99 | Peak, p50 | p99 |
|---|---|---|---|---|
| Defaults: pinned and polling, two partitions per node | 1.48 (1.52) | 3.45 (3.64) | 3.43 (3.53) | 5.03 (5.71) |
| One partition per node | 1.29 (1.47) | 2.88 (2.97) | 2.81 (2.84) | 4.43 (4.70) |
| Four | 1.41 (1.50) | 3.36 (3.40) | 3.56 (3.71) | 5.38 (6.22) |
| Nine matching nodes and seven gateways | 1.11 (1.18) | 2.29 (2.81) | 2.16 (2.17) | 3.41 (3.77) |
| Busy sessions at their instrument's leader | 1.46 (1.52) | 3.25 (3.74) | 3.22 (3.48) | 5.33 (5.46) |
| Replica sets spread widely | 1.49 (1.68) | 4.00 (4.56) | 3.56 (3.77) | 5.33 (6.17) |
| Two log writes in flight | 1.82 (1.88) | 3.83 (4.37) | 3.63 (3.83) | 6.65 (9.12) |
| 512-byte log blocks | 1.49 (1.51) | 3.65 (3.91) | 3.23 (3.51) | 5.22 (6.06) |
| Sockets through `io_uring` | 1.44 (1.53) | 3.18 (3.82) | 3.16 (3.36) | 4.87 (7.00) |
| Unpinned and sleeping | 1.70 (1.72) | miss | 3.27 (3.31) | 6.08 (34.9) |
| Unpinned and polling | 1.49 (1.52) | miss | 3.40 (3.65) | miss |

- **Separate gateways gain most**, probably because nine writers share the disk instead of 16 and each node does one kind of work.
  Combined nodes stay the default, because the requirement is 16 matching nodes. Roles are a setting.
- **Connecting to the leader no longer gains**; the single run above was noise, or the gain went with the other changes.
- **Two writes in flight lose**, as they did on the log alone. Block size, spread and `io_uring` are within the range between runs.
- Unpinned, over 1% of the load's first second is refused.

| `failure_timeout`, heartbeat | Outage after a pause, ms | False elections in 4 s runs of `open` |
|---|---|---|
| 8 ms, 2 ms | 14.6, 16.7, 16.8, 19.8 | none |
| 20 ms, 5 ms | 29.4, 29.8, 31.4 | none |
| 60 ms, 15 ms | about 75 | |

Those runs are too short to justify a lower default. Even 60 ms saw false elections in about five runs of this series, each presumably when
[a kernel thread held a node's CPU](background-threads.md), and shorter stalls are far more frequent.
