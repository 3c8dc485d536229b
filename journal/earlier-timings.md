# Timings of earlier releases and builds

[Performance](../docs/concepts/performance.md) has the current figures. These are the ones that it had before, newest first. Up to 0.3.0 a node had one scheduler thread.

## The speed work of 0.5.0

Commit `0fd0a416` against `9a0cb64e`, by the method of the current page.

| Case | Figure | 0.5.0 | 0.4.0 | Goal | Met |
|---|---|---|---|---|---|
| `steady`: no fault | p99 | 3.4, 2.4, 2.2 | 4.3, 2.6, 7.4† | 5 | yes |
| `open`: an opening second of 600,000 | p99 of the busiest second | 3.5, 4.2, 3.1 | 3.8, 3.7, 6.7† | 5 | yes |
| `auction`: the same, after an auction | p99 of the busiest second | 4.5, 4.2, 4.1 | ∞, 4.3, 5.9 | 5 | yes |
| `zone-down`: a zone is killed | p99 | 2.5, 2.7, 2.2 | 4.8, 2.9, 3.2 | 5 | yes |
| | outage | 13, 15, 15 | 11, 10, 11 | 1,000 | yes |
| `zone-cut`: a zone is cut off | p99 | 2.9, 3.5, 2.7 | ∞†, 2.7, 3.5 | 5 | yes |
| | outage | 12, 17, 12 | 55, 11, 14 | 1,000 | yes |
| `pause`: the busiest leader pauses for 3 s | p99 | 2.3, 3.4, 2.5 | 7.9†, 2.3, 5.6 | 5 | yes |
| | outage | 11, 10, 9.6 | 13, 12, 12 | 1,000 | yes |
| `slow-standby`: the open, with a standby whose syncs take 50 ms | p99 of the busiest second | 3.8, 6.1, 4.2 | 5.5†, 3.3, 3.5 | 5 | yes |
| | outage | 3.7, 5.5, 5.9 | 5.9, 5.5, 3.7 | 1,000 | yes |
| `three-nodes`: 3 million/s; 3 nodes | p99 | 4.3, 7.4, 5.8 | ∞†, ∞, 5.3 | 5 | **no** |
| | p99 of the feed | 6.9, 10.0, 8.4 | ∞, ∞, 7.8 | 10 | yes |
| | % refused | 0.05, 0.45, 0.13 | 15, 3.7, 0.05 | | |

Commit `f35f3368` against `961d2ec5`.

| Case | Figure | 0.4.0 | 0.3.0 | Goal | Met |
|---|---|---|---|---|---|
| `one-thread`: 800,000/s; 3 nodes with one thread | p99 | ∞, ∞, ∞ | ∞, ∞, ∞ | 5 | **no** |
| | % refused | 18, 33, 14 | 59, 12, 22 | | |
| `small-open`: the opening second of 600,000; 6 nodes | p99 of the busiest second | 2.6, 2.8, 6.2† | ∞, ∞, ∞ | 2.5 | **no** |
| | % refused | 0, 0, 0.07 | 16, 23, 15 | | |
| `microburst`: 120,000/s, and 10,000 in 1 ms each second; 6 nodes | p99 | 6.2, 5.3, 6.5 | ∞, ∞, 14.3 | 5 | **no** |
| | % refused | 0, 0, 0 | 1.4, 1.1, 0.5 | | |
| `peak`: the same, and 2 million in one second | p99 of the worst second | ∞, ∞, ∞ | – | 5 | **no** |
| | % refused | 10, 8.1, 6.5 | – | | |
| `goodput`: 2.4 million/s; 3 nodes with one thread | % refused, rejected or late | 77, 72, 77 | – | 75 | **no** |
| | p99 of cancels | 11.6, 8.7, 10.8 | – | 5 | **no** |
| `flood`: one firm floods; 6 nodes | p99 of the other firms | 3.4, 3.9, 3.8 | – | 5 | yes |
| | elections | 0, 0, 0 | – | 0 | yes |
| `mass-cancel`: one firm cancels a million orders | another firm's slowest cancel | 30, 9.1, 9.7 | – | 10 | yes |
| | p99 in that partition | 2.6, 2.1, 2.6 | – | 5 | yes |
| | its own slowest request | 1,275, 1,281, 1,209 | – | 2,000 | yes |
| `sweep`: one firm sweeps 100,000 icebergs | another firm's slowest cancel | 10.3, 5.9, 5.8 | – | 10 | yes |
| | p99 in that partition | 3.5, 2.4, 2.5 | – | 5 | yes |
| | its own slowest request | 8.2, 6.1, 6.4 | – | 2,000 | yes |
| `failover`: `sustained`, and the busiest leader is killed | p99 of the worst second | ∞†, ∞, ∞ | – | 5 | **no** |
| | outage | 17†, 19, 23 | – | 25 | yes |
| | % refused | 3.8, 3.0, 1.9 | – | | |
| `quotes`: 2 million quote entries/s in 250,000 instruments | p99 | ∞ | – | 5 | **no** |
| | % refused | 81 | – | | |

## The first build with several threads per node

Commit `5b4d5d6e` of release 0.4.0 ran three times, alternating with release 0.3.0 (`961d2ec5`), on one 32-vCPU AMD EPYC virtual machine that also ran the load. The nodes had their default number of
[shards](../docs/operators/node.md#threads), pinned to CPUs. Each row is `lotus bench --scenario` with its options. Times are in ms, every run is listed in order, and † marks one in which the host withheld over 1% of the CPU time.
"Miss" means that the percentile falls on a refused request. The history check found no violation.

| Options | Figure | 0.4.0 | 0.3.0 | Goal |
|---|---|---|---|---|
| `open`, 16 nodes with one thread each | p99 of the busiest second | 3.5, 3.4, 6.2 | 8.1, 7.0, 3.7 | 5 |
| `open --nodes 6` | the same | 2.8, 3.4, 3.8 | miss, miss, miss | 2.5 |
| `steady --nodes 6 --burst-size 10000` | p99 | 6.1, 7.0, 6.5 | | 5 |
| `steady --nodes 6 --rate 1000000` | p99; refused | miss†, miss†, 177; 1.1%, 1.2%, 0.4% | | 3 |
| `open --nodes 6 --rate 1000000 --peak-rate 2000000` | refused | 8.0%†, 8.5%†, 6.3% | | p99 of 5 |
| `throughput --nodes 3 --rate 2000000` | p99 | 5.5, 12.6, 6.6 | | |
| The same at 3 million/s | p99; refused | 10.1, miss, miss; 0.7%, 1.8%, 1.3% | 82%, 79%, 84% | p99 of 5 |
| The same at 800,000/s with one thread | refused | 4.4%, 16%, 15% | 21%, 16%, 8.1% | p99 of 5 |
| The same at 1 million/s with one thread and `order_deadline=100ms`, one run | CPU time per request; refused | 5.0 µs; 22% | | 3 µs |
| `hot --nodes 3 --rate 1200000` | p99; refused | 4.2, miss, miss; 0.5%, 3.4%, 6.5% | 41%, 29%, 40% | p99 of 5 |

Only the first goal is met in two of three runs. An empty cell was not run. The design journal has what limits [three nodes](shards.md) and [six with many sessions](short-hops.md).

| Options of `throughput --nodes 3 --seconds 3`, one run each | p50 | p99 | Refused |
|---|---|---|---|
| `--rate 1500000` | 1.6 | 5.7 | 0.06% |
| `--rate 1500000 --change-order-ids` | 1.6 | 5.0 | 0.02% |
| `--rate 1500000 --set force_tls=true` | 1.9 | 4.9 | 0 |
| `--rate 500000 --protocol fix --set threads=1` | miss | miss | 80% |
| `--rate 500000 --protocol fix` | 1.6 | miss | 1.3% |
| `--rate 1000000 --protocol fix` | 13.6 | miss | 23% |

In one run with 30,000 sessions on three nodes, a node used 325, 360 and 479 MB with one, three and seven threads.

Beside a heavy member, on six nodes under `steady` (commit `ae76dd70`, not alternated with 0.3.0), with a goal of 10 ms for the other firm:

| `--heavy-member` | Another firm's slowest cancel | p99 in that partition | The heavy member's slowest request |
|---|---|---|---|
| `mass-cancel`, of a million orders | 7.5, 6.8, 6.0 | 2.8, 2.3, 2.6 | 1,434, 1,126, 1,362 |
| `iceberg-sweep`, of 100,000 icebergs | 8.2, 5.0 | 2.7, 3.0 | 8.0, 6.1 |

## 0.3.0 against 0.2.0

Commit `4450f86` of release 0.3.0 ran three times, alternating with release 0.2.0 (`f33f5a4`), on the machine and with the defaults that the
next section describes. Each row is `lotus bench --scenario` with its options. Times are in ms, and every run is listed, in order.

| Options | Figure | 0.3.0 | 0.2.0 | Outage, 0.3.0 | Outage, 0.2.0 |
|---|---|---|---|---|---|
| `steady --seconds 20` | p99 | 3.0, 3.6, 2.8 | 4.9, 2.6, 2.9 | | |
| `open --seconds 8` | p99 of the busiest second | 3.8, 4.0, 3.8 | 6.4, 4.5, 3.6 | | |
| `auction --seconds 8` | the same | 7.8, 4.4, 4.7 | 5.9, 3.9, 3.8 | | |
| `open --seconds 8 --fault 0.5:slow-disk=50:standby=S0000` | the same | 9.0, 3.3, 4.1 | miss, 4.0, 3.0 | 4, 3, 5 | 6, 5, 3 |
| `steady --seconds 15 --fault 1:kill:zone=1` | p99 | 2.9, 3.1, 3.0 | 2.8, 3.0, 2.7 | 10, 12, 13 | 14, 15, 11 |
| `steady --seconds 15 --fault 1:cut:zone=2` | p99 | 4.0, 2.8, 3.1 | 3.1, 3.1, 3.0 | 14, 10, 12 | 12, 12, 12 |
| `steady --seconds 10 --fault 2:pause:owner=S0000:3` | p99 | 4.9, 2.5, 4.0 | 5.8, 53.8, 2.5 | 16, 11, 11 | 11, 11, 10 |
| `steady --seconds 25 --fault 12:wipe:standby=S0000:2` | p99 | 3.3, 2.8, 2.7 | 3.9, 4.5, 3.2 | 10, 11, 12 | 13, 10, 13 |
| `overload --seconds 6` | p99 of the accepted orders | 39, 178, 4.3 | 6.3, 5.2, 5.0 | | |

The host withheld up to 3.6% of the CPU time in the first run of 0.2.0, and under 0.9% in all others. The history check found no violation.

The overload figure varies widely, and is worse in 0.3.0. In ten more runs of each, with commit `587c8cb`, its median was 165 against 122 ms. It includes the time for which the
load generator was late: in four further runs of each, the slowest acceptance exceeded the generator's longest lag by 4 to 20 ms. There 0.3.0 accepted 1.1 to 1.4 million
requests, and 0.2.0 accepted 1.3 to 1.9 million.

## 0.2.0 against 0.1.0 and the floor

These figures are of commit `bcaf68b` of release 0.2.0, and were not measured again. It ran three times, alternating with release 0.1.0 (`c7d5adb`) and with the floor, a
[C program](../benchmarks/floor/floor.c) that does only the I/O and the matching of the same path. Every run is listed, in order.

One 32-vCPU AMD EPYC virtual machine with one virtual disk ran the nodes and the load generators. Unless a row says otherwise, there are
16 nodes, 60,000 sessions and 120,000 requests/s. The loads are short, 1 to 7 s. Settings are the defaults, so every acknowledgement is synced on two nodes.
Latency runs from the scheduled send time, over every request offered. A refused request is infinitely slow, and "miss" marks a
percentile that falls on one. The history check found no violation in any run.

Times are in ms. *Steal* is the percentage of CPU time that the host withheld. It covers the load for 0.2.0, and the whole command for the other two.
Rows marked † ran on a second such machine.
The heavy members are `lotus bench --scenario steady --heavy-member KIND`, and the logins are timed by `scripts/bench-logins`.

The [promise](../docs/concepts/guarantees.md#p3-trading-continues-with-one-replica-down) is a p99 of 5 ms, and each miss below is a [known issue](../README.md#known-issues). No synced run with over 1% of steal time met it.
The column Target has the stricter goals of the design.

### Without faults

| Load | Version | p50 | p99 | Steal | Target |
|---|---|---|---|---|---|
| `steady` | 0.2.0 | 1.33, 2.99, 1.44 | 2.67, 10.8, 2.90 | 0.06, 5.9, 0.07 | 1.25 times the floor |
| | 0.1.0 | 1.53, 2.45, 1.54 | 3.71, 11.0, 4.30 | 0.08, 1.0, 0.05 | |
| | floor | 0.92, 1.51, 0.94 | 2.28, 3.66, 1.83 | 0.03, 0.39, 0 | |
| `open`, the second with 600,000 requests | 0.2.0 | 2.36, 4.00, 2.04 | 5.41, 9.98, 3.22 | 0.26, 4.8, 0.03 | p99 of 3 |
| | 0.1.0 | 3.54, miss, 3.16 | 5.79, miss, 5.29 | 0.02, 12, 0.04 | |
| | floor | 1.43, 2.14, 4.73 | 2.37, 4.90, 44.7 | 0.01, 0.41, 3.1 | |
| `durability = "written"` | 0.2.0 | 0.42, 0.66, 0.37 | 2.84, 4.63, 2.43 | 0.85, 5.1, 0.01 | 0.2 and 1.5 |
| | 0.1.0 | 0.59, 22.3, 0.83 | 3.26, miss, miss | 0.01, 11, 0.99 | |
| | floor | 0.10, 0.15, 0.14 | 0.92, 1.24, 1.26 | 0, 0.10, 0.16 | |
| 3 nodes, 48 sessions, 700,000/s | 0.2.0 | miss, 4.62, 2.90 | miss, 7.41, 6.04 | 6.9, 0, 0 | 5 at 1.5 million/s |
| | 0.1.0 | 4.49, 6.45, 5.26 | 8.18, miss, miss | 0.01, 0.03, 0 | |
| 9 nodes, 48 sessions, 2 million/s | 0.2.0 | miss, 3.94, 3.25 | miss, 7.17, 5.89 | 22, 0.18, 0 | 5 at 4 million/s |
| | 0.1.0 | 5.41, 7.63, 4.47 | miss, miss, 9.43 | 0.01, 0.25, 0.01 | |
| `hot`, 6 nodes, 1 million/s | 0.2.0 | miss, 4.38, 2.91 | miss, miss, 4.91 | 5.5, 1.5, 0 | 5 at 2 million/s |
| | 0.1.0 | 2.44, 3.61, 2.44 | miss, miss, 8.19 | 0.01, 0.05, 0 | |
| 3 nodes, 3 sessions, 1 million/s | 0.2.0 | 3.06, 3.46, 3.05 | miss, miss, miss | 0, 0.05, 0 | 5 at 2.6 million/s |
| The open with a zone down | 0.2.0 | 2.88, 2.58, 2.10 | 5.74, 12.6, 3.63 | 0.50, 2.0, 0.02 | 3.5 |
| An open that starts at 1.2 million/s | 0.2.0 | miss, 21.3, 2.65 | miss, miss, 7.24 | 30, 7.9, 0.10 | 5 |
| A second with 1.2 million requests | 0.2.0 | 9.46, miss, 3.99 | miss, miss, 11.2 | 6.2, 13, 0.06 | 5 |
| `overload`, the other firms | 0.2.0 | 12.4, 3.51, 1.57 | miss, miss, 45.7 | 15, 3.4, 0.11 | as `steady` |
| `steady` over FIX | 0.2.0 | 1.69, 3.42, 1.41 | 5.75, miss, 3.58 | 1.5, 7.5, 0.06 | 20% above `steady` |
| `steady` over TLS | 0.2.0 | 1.54, 2.75, 1.37 | 4.98, 6.78, 3.11 | 0.82, 1.5, 0.21 | 20% above `steady` |

Nearly all of these targets are missed. The limit was each node's one scheduler thread, for which a request waits six times. With 16 nodes most of its time is in the
kernel's network stack. With three it is in [applying requests](order-path-budget.md), and [separate gateway nodes](peer-datagrams.md) help.

### Beside a heavy member or many readers

Each row adds to `steady`. Beside unknown cancels, the p99 is that of the other partitions. The *bystander* is another firm in the heavy member's partition.

| Load | p99 | Leader changes | Steal | Other result |
|---|---|---|---|---|
| Unknown cancels in a loop | miss, 3.06, 4.79 | 23, 0, 0 | 23, 0.10, 0.90 | it takes 45, 4.5, 4.5 |
| Failing fill-or-kill orders † | miss, 2.69, 3.93 | 0, 0, 0 | 1.8, 0.25, 0.16 | it takes 7.4, 4.1, 5.9 |
| Mass cancels that match nothing † | 8.65, 2.66, 3.05 | 8, 2, 0 | 1.1, 0.08, 0.27 | it takes 7.6, 190, 3.4 |
| A repeated kill switch † | 10.6, 3.62, miss | 5, 0, 21 | 1.4, 0.04, 8.9 | it takes 8.6, 9.9, 24 |
| Retransmissions in a loop † | 3.51, 3.24, miss | 0, 0, 15 | 0.43, 0.30, 5.9 | |
| No readers, with the four generators of the next rows | 6.36, 4.23, 2.71 | 2, 0, 0 | 4.5, 0.60, 0.02 | the feed's p99 is 7.03, 4.51, 2.77 |
| 350 subscribers | 4.50, 5.80, 2.93 | 0, 2, 0 | 0.21, 1.9, 0.07 | the feed's p99 is 5.64, 6.94, 3.81 |
| 3,500 subscribers | 5.41, 4.43, 3.02 | 0, 2, 12 | 0.37, 0.14, 0.06 | |
| 350 snapshots at once | 5.13, 2.63, 2.62 | 6, 0, 0 | 0.08, 0.02, 0.01 | the last takes 988, 654, 548 |

### With a fault

The outage lasts from the fault until every partition accepts an order again. A request is *missed* if it is refused or answered after 5 ms.

| Fault | Outage | p99 of the worst second | Missed in it, % | Steal |
|---|---|---|---|---|
| The busiest instrument's node is killed | 14, 11, 11 | 5.82, 3.42, 4.51 | 2.8, 0.2, 0.6 | 1.9, 0.13, 0.08 |
| The same at the open | 622, 14, 14 | miss, 5.65, 5.71 | 99.5, 1.9, 2.4 | 21, 0.06, 0.03 |
| That node is paused | 10, 11, 10 | 4.92, 3.27, 3.23 | 1.0, 0.2, 0.2 | 0.67, 0.07, 0.01 |
| A zone is paused | 93, 11, 10 | miss, 5.18, 6.36 | 93, 1.1, 1.3 | 18, 0.22, 0.02 |
| A node's links are delayed by 10 ms | 16, 15, 16 | 4.00, miss, 3.67 | 0.5, 39, 0.5 | 0.35, 7.6, 0.04 |
| A zone is killed and restarted | 12, 20, 10 | 8.87, miss, 4.54 | 2.5, 21, 0.9 | 0.36, 4.3, 0.05 |
| A node is drained, in 15 s † | | miss, 5.68, 6.32 | 81, 1.6, 1.3 | 9.5, 0.20, 0.37 |
| A rolling restart, in one run of 138 s † | | miss; over 5 in 44 seconds | 40 | 0.90 |

The targets are an outage of 10 ms after a kill and of 25 ms after a pause. Losing one node should keep every second's p99 under 5 ms, and
losing a zone may miss 3% of one second. A drain or rolling restart should miss nothing.

### Logins and scale

- 60,000 simultaneous logins take 0.72, 0.59 and 0.82 s. †
- After a restart of all nodes with 120 partitions, 15,000 clients are attached in 3.6, 3.4 and 3.7 s. The target is 3 s. †
- In one run, 64 nodes on the 32 CPUs served 250,000 sessions and 40,000 instruments without a refusal, at a p99 of 83 with raised timeouts. †
- The design journal has [throughput on 4 to 32 machines](separate-machines.md).

## Two failures before the fix of the archive transfer

At `6723859f`, `two-failures` had three violations in one run, did not end in a second, and passed the third. A local repetition of the hang showed a rebuilt replica whose
state differed from the log, the symptom of [swapped archive pieces](bugs/archive_pieces_swap_on_shards.md). With that fix, 26 local runs and four timed ones passed.

`five-replicas` had a p99 of 3.1, 2.7 and 3.1 ms at that commit, and 5.3, 3.5 and 7.5 ms at `f35f3368`, on another machine and directly after the heaviest cases. The two were not alternated.
