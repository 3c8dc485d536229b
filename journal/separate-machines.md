# Healing and throughput on separate machines

## Problem

The [power-loss runs](power-loss.md) predate healing, joining and TLS, and a single host cannot show whether
throughput grows with the number of machines.

## Method

The procedure is that of [deployment.md](../docs/operators/deployment.md), with TLS, `order_deadline=250ms`, `failure_timeout=500ms`,
`peer_heartbeat_interval=50ms` and `election_timeout=1500ms`. Every machine had the whole cluster
directory, so the seed could issue a joining node's certificate. Each node had an AMD EPYC
virtual machine with 4 vCPUs, and twelve more with 6 vCPUs offered the load. An idle TCP connect took 2.7 to 3.6 ms,
3.2 ms at the median. Traffic passed through user-space tunnels on the machines' own cores, and processor speeds
may differ by a factor of 2. Every figure is a single run. Latencies are the median over the load machines.

## Faults

`steady`, 120,000 requests/s from 60,000 sessions, on 16 nodes at commit `80054d6`, with the default protection
settings. No request stayed unanswered. Expiries were checked to within 110 ms; clock offsets were not measured again.

| Run | Offered | Refused | Journaled, with probes | Longest probe gap | Violations |
|---|---|---|---|---|---|
| A, 85 s | 10,204,135 | 1,616,778 | 8,832,649 | 5.98 s | 0 |
| B, 80 s | 9,603,949 | 12,532 | 9,838,114 | 0.71 s | 0 |
| C, 32 s | 3,840,524 | 681,872 | 3,158,652 | no probes | 0 |

| Second of A | Fault | Refused | Result |
|---|---|---|---|
| 0 | none | 0 | p50 22 to 25 ms, p99 45 to 57 ms |
| 9 | one node paused for 4 s | 12,700 | |
| 17 | a zone partitioned from the other nodes for 12 s | 56,000 | 96% of the rate 3 s later |
| 35 | one disk capped at 20 operations/s for 6 s | 0 | p99 64 to 71 ms, as just before |
| 46 | one machine without power for 4 s | 17,000 | |
| 62 | all without power for 3 s | 1.53 million | trading 3 s after the restart; 97% of the rate after 14 s |

| Second of B | Event | Result |
|---|---|---|
| 5 | node 4's machine is destroyed | its 13 replicas are rebuilt by second 19, of which 10 s are `heal_delay` |
| 36 | node 5, in another zone, is without power for 6 s | trading continues; current 3 s after its restart |
| 46 | `lotus join` on another machine | it leads 4 partitions 6 s later, and has 12 current replicas after 15 s |
| 52 | `lotus admin remove 4` | returns after 4.2 s |

B's load machines started up to 11 s apart, so its refusals cannot be attributed to single events.

**Clients limit the return after a total power loss.** It took 4 s without TLS and 14 s in A, although probes were accepted
after 3 s. Generators fell up to 2.9 s behind: each runs 5,000 handshakes of 0.4 ms on one thread, against a login
timeout that starts at 400 ms. Run C repeated only that fault with `--generators 4`, so 1,250 sessions per thread, and had 98%
of the rate after 5 s. Probably handshakes time out and are repeated in A. The next step is to bound the concurrent
handshakes of the client library's poller, busy sessions first.

**Latency in round trips.** The path has three: member to gateway, gateway to leader, leader to standby. At 1,000
requests/s the p50 was 10.7 ms, or 3.3 round trips, and the p99 23 ms. The required load first seemed to cost 7, but it
also slows the tunnels. During C, a TCP connect between nodes had a p50 of 7.8 ms and a p99 of 25 ms, and requests had
28 and 69 ms: 3.6 round trips at the median.

## Throughput

`throughput` for 5 s per rate, with 12 sessions and 4 partitions per node, and throttles, price bands and self-trade
prevention off. Each load machine read a twelfth of the feed. Rates are thousands of requests per second.

| Nodes | Offered (share refused) | Most acknowledged | Of linear, from 4 |
|---|---|---|---|
| 4 | 150 (0.01%), 225 (4.5%), 300 (10%), 400 (30%), 600 (51%), 900 (70%) | 294 | |
| 8 | 250 (0), 400 (0.2%), 600 (10%), 900 (38%) | 556 | 95% |
| 16 | 400 (0), 700 (1.2%), 1,100 (3.6%), 1,600 (18%), 2,200 (46%) | 1,304 | 111% |
| 32 | 500 (0), 1,000 (0.03%), 1,600 (4.6%), 2,400 (11%), 3,200 (32%) | 2,178 | 93% |

These peaks are under overload: 2 to 7% of them are rejections, and responses that arrived after the 5 s count too.
The four histories, of 7.4, 8.7, 23.2 and 36.7 million requests, had no violation.

Four nodes are a favourable baseline, because two zones have one node, which applies every request. From 16 to 32 nodes
the gain is 84% of linear.

The limit is the scheduler thread of the nodes that hold the hot instruments. Every replica applies every request, and
[placement](placement.md) gives three nodes the same twelve partitions. By the Zipf weights, those of nodes 0 to 2 carry
80, 40, 24 and 16.5% of the requests at 4, 8, 16 and 32 nodes, where the mean is 75, 38, 19 and 9.4%. At 32 nodes and
1.6 million requests/s, these three threads were 95 to 100% busy and the others 69 to 89%. The partition of `S0000` alone has 7.1%,
so even ideal placement stops gaining at about 42 nodes. Balancing made at most one leader change within a saturated step.
It compares the load that nodes lead; counting the load that they apply would move the other partitions off those three.

The network costs much of each machine: the tunnel took about 0.6 of a core, and at only 3,000 requests/s per node the
scheduler thread was already half busy.

## The systemd unit

The machines did not boot with systemd, so `examples/lotus.service` ran under a systemd in a PID namespace, for one node of four.
It started the node and restarted it after SIGKILL. A rolling restart kept the process id, and a removed node stayed stopped.
Starting at boot was not tested.

## Results of release 0.1.0

These are single runs with TLS and the timeouts above. Each node had an AMD EPYC virtual machine with 4 vCPUs, whose
speeds may differ by a factor of 2. The network was tunnelled in user space on the same cores, with an idle round trip
of 3.2 ms. No history had a violation.

| 16 nodes; `steady` unless stated | Result |
|---|---|
| Latency of `throughput` at 1,000 requests/s | p50 10.7 ms, or 3.3 round trips where the path has 3; p99 23 ms |
| Latency | p50 28 ms, or 3.6 round trips, which took 7.8 ms under this load; p99 69 ms |
| A node is paused, a zone is partitioned, or a machine loses power | at least 96% of the rate 3 s later |
| One slow disk | no refusal |
| All machines lose power | trading 3 s after the restart; 97% of the rate after 5 s with 1,250 sessions per client thread, and after 14 s with 5,000 |
| A machine is destroyed | an outage of at most 0.71 s; three replicas everywhere after 14 s |
| A replacement joins | it has its share after 15 s |

`--scenario throughput --seconds 5`, with 12 sessions per node, throttles off, and the feed divided with `--feed-partitions`:

| Nodes | 4 | 8 | 16 | 32 |
|---|---|---|---|---|
| Most requests/s acknowledged, under overload | 294,000 | 556,000 | 1,304,000 | 2,178,000 |
| Share of linear growth | | 95% | 111% | 93% |
| Highest rate tried with under 1% refused | 150,000 | 400,000 | 400,000 | 1,000,000 |

The three nodes that hold the busiest instrument saturate first.

On one host, 64 nodes have run with 40,000 instruments and 250,000 sessions, at 330 MB per node. A login costs three logged
commands plus one for each partition that its session has used. After its gateway has failed, it costs one for every partition. A gateway
sends at most 16,000 of those per second in the background. An idle node uses about 3% of a core, with 16 to 64 nodes. [The journal](cluster-size.md) has the command and the cost per node.

## The second design

The short timeouts and the shared gateway health were tuned on loopback. These runs test them on a network, with TLS.

Sixteen nodes had 4 vCPUs each, and four load machines had 8. The tunnelled round trip was 2.9 ms idle and 4.3 ms under load,
as the median TCP connect. Every figure is a single run, on builds from `d916d48` to `746a1ad`. Two checkers took turns:

- `lotus bench --record` and `lotus journal check`, with `steady`: 120,000 requests/s from 60,000 sessions.
- The [independent check](../docs/internals/fault-check.md) with `--host`, which now also covers halts, reopening auctions, a firm's kill switch and its drop copy.

No run gave a wrong answer. They found three failures of availability.

### Default settings

| `order_deadline=5ms` | Before | After |
|---|---|---|
| 12,000/s from 8,000 sessions: elections, the start included | 101, and half of the nodes led nothing | 15 |
| The same: disconnects of one load machine in 12 s | 223 | 1,287 |
| `steady`: disconnects of one load machine in 20 s | 187,760 | 4,010 |
| `steady`: refused | 94% | 59% |
| `lotus status` under `steady` | | each node: `order_deadline=5ms is too short for round trips of 6.2ms`, and suggests 124 ms |

**Leaders piled up.** One threshold, half of the deadline, separated fast from degraded nodes, and the round trips were around it.
A node is now fast only if its median round trip is below a quarter of the deadline. Calling the others slow would also have stopped
leadership from returning after a failure, so they are *marginal*: they keep their share and take no more. The simulator's test
has 2,439 session moves in one second without that margin, and none with it.

**Sessions moved without end.** Each login erased the evidence against its gateway, so some gateway always looked better. That evidence
now survives a login, and sessions stay once it covers most gateways. Keeping it for 2 s gave 15,828 disconnects. Refusals now count for 15 s,
because an emptied gateway gives no new evidence. Sessions can still try each gateway once in that time. The light load has more moves than before,
and their cause was not isolated.

The deadline does not adapt by itself, because it is a promise to members. It is the only setting that had to change:
with `order_deadline=100ms`, `steady` had no refusal, election or disconnect in 12 s. Its p50 was 17.6 ms, or 4.1 loaded round trips where
the path has 3, and its p99 40 ms. So on this network nearly every request misses 5 ms, and the table below counts refusals.

### A login storm that never ended

A zone was cut off from its peers for 5 s. Afterwards 40% of all requests were refused for the remaining 110 s. Two of the four load machines
each made 10,000 connection attempts a second, of which 13% logged in. The library paced TLS handshakes by its own CPU time, but here they
waited elsewhere, and for longer than the login timeout. The 14 s of run A above probably had the same cause.

A poller now keeps at most 16 unanswered TLS connections, so it reconnects at the rate at which they are answered. One that is older than 100 ms
no longer counts, or a silent node would block the rest. The same fault then cost 7,300 refusals within 3 s. No other limit was tried.
The Python library has no such limit.

### Cost of each fault

Refusals are of `steady` with `order_deadline=100ms`. The outage is the longest time in which a partition accepted no order. It comes from
the independent check at 40,000 requests/s, where it is 25 to 60 ms without a fault.

| Fault | Refused | Outage, ms |
|---|---|---|
| A node is paused for 3 s | 5,300 | 101 |
| A node cannot send, or cannot receive, for 3 s | 1,600; 1,100 | 110; 114 |
| 100 ms of delay on one node for 4 s | 11,600 | 128 |
| One disk at 20 operations/s for 4 s | 870 | 112 |
| One machine without power for 3 s | 1,400 | 153 |
| A zone is cut off from its peers, or from the clients too | 7,300; 11,500 | not measured; 130 |
| A machine is destroyed; its empty replacement starts | 3,100; 0 | not measured |
| A drain; a rolling restart of two nodes | 1,200; 1 | not measured |
| All machines without power for 3 s | 905,000 and 940,000 | 4,800, by probes |

After that last fault, trading resumed within 2 s of the restart, and under 1% was refused after 9 s. The end of the rolling restart overlapped
a power loss, whose 1,800 refusals are not counted for it. The drain predates the slower planned moves. The three histories had 14.7, 12.4 and 10.6 million requests.
In the first, 7,178 requests of the sessions that the storm kept out had no answer by the end.

The independent check passed two runs of 3 minutes with 47 random faults, among them 5% loss, duplication and reordering. At 120,000 requests/s
it checked 25 million requests through a replacement and a total power loss. Only the gap rule failed, once per partition, at that power loss. But requests waited about
a second even between faults, probably in the tunnel of its single load machine, so that run says nothing about latency.

| `throughput`, `order_deadline=100ms` | Offered, thousands/s (share refused) | Most acknowledged |
|---|---|---|
| 4 nodes | 200 (0), 400 (5.8%), 600 (16%), 900 (45%) | 506 |
| 8 nodes | 400 (0), 900 (8.1%), 1,400 (32%) | 949, or 94% of linear |

### From 4 to 32 machines

One run per rate, on another set of machines, with eight load machines. No history had a violation. The median was 43 ms or more at every rate, so these are rates at saturation.

| Nodes | Offered, thousands/s (share refused) | Most acknowledged | Of linear |
|---|---|---|---|
| 4 | 300 (11%), 700 (41%), 1,000 (56%) | 438 | |
| 8 | 1,200 (36%), 1,800 (55%) | 817 | 93% |
| 16 | 2,200 (20%), 3,200 (50%) | 1,755 | 100% |
| 32 | 3,600 (14%), 5,600 (38%) | 3,476 | 99% |

Against the 506 above, 32 machines reach 86%. A node carries about a third of what it does on loopback; the tunnels are the likely cause, which was not profiled.

## Does the rate grow with cores and with nodes?

At 3 million requests/s, three sharded nodes and their load use all 32 cores and most of the one disk of [a single host](log-write-path.md#bursts-and-the-cpus-of-the-writers). That host
cannot show whether a node with its own cores and disk gains from more threads, or whether six such nodes carry more than three.

**It grows with both.** Each node had an AMD EPYC virtual machine with 8 vCPUs, and three more offered `throughput` for 4 s per rate, with 48 sessions, TLS and `order_deadline=100ms`.
The build was `c2b99b46` with archive batches of 2 MiB. Every figure is a single run, in thousands of requests per second.

| Nodes | Threads | Offered (share refused) | Most acknowledged | Gain |
|---|---|---|---|---|
| 3 | 1 | 450 (18%), 750 (49%), 1,050 (65%) | 384 | |
| 3 | 3 | 450 (0), 1,050 (1.7%), 1,800 (38%) | 1,112 | 2.9 times one thread |
| 3 | 6 | 450 (3.6%), 1,050 (1.6%), 1,800 (13%), 2,700 (40%) | 1,626 | 4.2 times one thread |
| 6 | 6 | 1,050 (17%), 1,800 (8.0%), 2,700 (23%), 3,600 (26%) | 2,647 | 1.6 times three nodes |

The peaks are under overload: 2 to 5% of them are rejections, and responses that arrived after the 4 s count too. The four histories, of 4.5, 10.4, 18.7 and 29.0 million requests, had no violation.

These machines say nothing about latency, and the rates are lower bounds. The hosts withheld 1 to 57% of the nodes' CPU time and up to 44% of the load's, processor speeds may differ by a factor of 2,
and all traffic passed through user-space tunnels on the same cores, with a round trip of at least 2 ms. Medians were 14 to 80 ms even where little was refused.
