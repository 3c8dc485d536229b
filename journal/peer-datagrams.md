# Datagrams between nodes

## Problem

At 600,000 requests/s on 16 nodes, 52% of the samples were in the kernel and 33% in the venue. The kernel's share is TCP, and it is flat:
the two ends of a connection run on different cores and miss on each other's state. An iteration lasts `F / (1 - ρ)`
([request-path.md](request-path.md)), and one send and one read per peer are most of `F`. With UDP, the floor's p50 at 1.2 million/s falls by 29 to 51%.

## Options

| Option | Verdict |
|---|---|
| A reliable protocol over UDP | Not built. It needs congestion control, encryption and a close that a killed process still sends |
| QUIC | Not built. It has those except the close, but encrypts and acknowledges every packet in the scheduler's time |
| Unix sockets | Not built. They would speed up only a cluster on one host |
| **Datagrams beside the TCP connection, which is their only retransmission** | Chosen |

The layer is below TLS and below the socket port, so links, handshakes and the simulator are unchanged. The price is that the simulator
does not run it. It has its own randomized test of loss, duplication and reordering.

Three rules keep it small. A TCP segment repeats everything unacknowledged, so it never follows a gap. There are no separate
acknowledgements, since a needless timeout costs one TCP segment. Datagrams start only after a probe was answered in time, so a firewall delays nothing.

## Results

The switches are in `b8ba620`. Variants alternated on a host whose noise exceeds most effects. Times are in ms, and steal time is in parentheses, in percent.

| Variant | p50 of a second with 900,000 requests | Its p99 | p50 of `steady`, `durability=written` |
|---|---|---|---|
| **Datagrams** | 2.45 (0.3), 2.69 (1.4), 2.92 (0.7) | 4.4, 6.6, 21 | 0.26 (0.1), 0.50 (3.2), 0.35 (1.0) |
| Only TCP | 3.21 (0.3), 3.49 (1.1), 2.75 (0.3) | 7.1, 11, 4.8 | 0.30 (0.0), 1.16 (7.0), 0.41 (1.2) |
| Datagrams from one unconnected socket, which the poller watches | 4.04 (1.2), 2.73 (0.4), 1.88 (0.0) | miss, 7.7, 5.6 | |
| Sends gathered for 100 µs instead of 200 | 5.41 (2.8), 2.92 (0.7), 1.62 (0.0) | miss, miss, 9.4 | 0.36 (3.1), 0.25 (1.3), 0.31 (2.7) |
| Standbys apply at once instead of [in batches](apply-path.md) | 3.54 (0.3), 2.47 (0.3), 2.34 (0.1) | miss, 6.1, 5.3 | 0.42 (1.1), 0.40 (1.1), 0.39 (1.8) |

At 600,000 the p50 was 1.58, 1.64 and 1.58 with datagrams, and 2.69 (1.3), 1.86 and 1.67 without; the p99 was 2.7, 2.9 and 2.7, against a miss, 3.2 and 2.6.
So datagrams had the lower median in eight of nine pairs, by 5 to 24% where the steal time was similar. No gain in the p99 is shown. The connected
sockets stay for their separate send buffers, not for a measured gain. The shorter gathering trades the peak for the light load, and the standbys' batches gain nothing; both are removed.

Between four machines, with a loaded round trip far above the 4 ms timeout, datagrams lost: 311, 303 and 262 thousand requests/s against 334, 318 and 281.
The rate also fell from run to run, and they always ran second. A late answer to a probe enabled datagrams that were then all sent twice. It no longer does; that was not timed again.

## The wrong guess

The first runs showed no gain, because no datagram was sent. A local cluster reserved a node's ports by binding the peer port for UDP, and
links fell back to TCP with a warning that I did not read. The profile had no UDP function, which is how I knew. Those runs measure the noise: identical code had
peak medians from 1.7 to 7.1 ms.

## Other large options, measured in those runs

| Load | Variant | p50 | p99 |
|---|---|---|---|
| 3 nodes, 900,000/s | defaults | 4.3, 6.5, 4.1 | 8.3, miss, 7.3 |
| | a quarter of the waiting clients per iteration | 5.3, 5.0, 3.8 | miss, miss, miss |
| | three more nodes as the only gateways | 2.2, 2.6, 1.9 | 4.4, 5.0, 4.5 |
| `hot`, 1.2 million/s | defaults | 3.8, 2.7, 3.6 | miss, 5.1, 7.3 |
| | no gathering between nodes | miss, 3.2, 3.4 | miss, miss, miss |
| `written` | defaults | 0.52, 0.55, 0.44 | 3.6, 3.7, 3.2 |
| | no gathering between nodes | 0.37, 0.37, 0.35 | 2.9, 2.8, 2.8 |

Serving a share of the clients was meant to shorten the four inner hops. It shortens the batches too, and a saturated node needs them.

Gateway-only nodes stand in for a gateway thread: they are that thread, with a socket in place of a queue. They halve the latency where cores are
spare, and exist already as a node's role. The thread was not built, because with 16 nodes on 32 cores it would have no core.
