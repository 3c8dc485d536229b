# Healing and throughput on separate machines

## Problem

The [power-loss runs](power-loss.md) predate healing, joining and TLS, and a single host cannot show whether
throughput grows with the number of machines.

## Method

The procedure and timeouts are those of [deployment.md](../docs/operators/deployment.md), with TLS. Every machine had the whole cluster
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

These are single runs with TLS and the timeouts of the [deployment example](../docs/operators/deployment.md#create-and-start). Each node had an AMD EPYC virtual machine with 4 vCPUs, whose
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
