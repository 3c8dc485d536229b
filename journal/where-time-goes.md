# Where the time goes

Measured at `166c4560`, whose order path is that of 0.4.0, on one otherwise idle 32-core EPYC virtual machine with one disk. It ran all nodes and the load. Lotus and the floor alternated
three times. Steal time was at most 0.2%, and no run had a violation. Times are in ms.

**The limit** is `benchmarks/floor` with `-p -s -g 8 -m`: the same sockets, syncs and matching on three replicas, and nothing else. It is a reference, and not a proof of a bound.
The full size is the brief's 16 nodes and 60,000 sessions. Separate machines were not used: their round trip of 1.5 to 3.7 ms hides everything else ([separate machines](separate-machines.md)).

| Load | Options of `lotus bench` | Options of the floor |
|---|---|---|
| steady | `--scenario steady --seconds 6` | `-k .8 -b 2000` |
| open | `--scenario open --seconds 8`, its busiest second | `-r 600000 -k .8 -b 2000` |
| FIX open | the same with `--protocol fix` | the same; the floor has no FIX |
| sustained | `--scenario steady --nodes 6 --rate 1000000 --seconds 6` | `-n 18 -r 1000000 -k .8 -b 2000`, one node for each shard |
| three nodes | `--scenario throughput --nodes 3 --seconds 5 --rate 3000000` | `-n 3 -c 48 -F 200 -r 3000000`, on 3 threads against 21 |
| quiet | `--scenario steady --nodes 6 --busy-share 0 --rate 500000 --seconds 5` | not run |

The first four rows have every run. The others have the median of the three runs, from the nodes' `lotus_stage_duration_seconds` and `/proc`, sampled every 0.4 s while the rate was within 10% of its
peak. A stage's figure is the upper bound of a histogram bucket. The response contains the commit, and the commit contains the disk's write.

| | steady | open | FIX open | sustained | three nodes | quiet |
|---|---|---|---|---|---|---|
| Limit, p50 | 0.9, 0.8, 0.8 | 1.7, 1.4, 1.3 | as open | 2.0, 2.0, 1.8 | 3.0, 3.1, 3.0 | |
| Member, p50 | 1.3, 1.4, 1.3 | 2.6, 2.4, 2.3 | 12.9, 9.6, 8.3 | 2.4, 2.4, 2.4 | 2.5, 2.3, 2.2 | 3.4, 16, 74 |
| Limit, p99 | 2.5, 1.6, 1.6 | 3.8, 2.4, 2.2 | as open | 3.2, 3.3, 3.0 | 6.7, 7.0, 9.1 | |
| Member, p99 | 3.1, 2.5, 2.4 | 4.4, 4.1, 3.7 | 18, 12, 8% of the run refused | 4.2, 5.1, 5.4 | 7.0, 8.4, 7.4 | 8, 11, 17% refused |
| Ratio of the p99s | 1.2 to 1.6 | 1.2 to 1.7 | | 1.3 to 1.8 | 0.8 to 1.2 | |
| Response at the gateway: p50, p99 | 1.3, 2.6 | 2.6, 5.1 | 8.2, 16 | 2.6, 5.1 | 2.1, 7.2 | 2.6, 16 |
| Its p99 on half of the nodes, 90% and all | 2.6, 2.6, 2.6 | 4.1, 5.1, 5.1 | 16, 16, 20 | 5.1, 5.1, 5.1 | 7.2, 7.2, 7.2 | 14, 33, 33 |
| Queue at the leader: p99 | 0 | 0 | 1.3 | 0 | 0 | 0 |
| Commit: p50, p99 | 1.3, 2.1 | 1.5, 2.6 | 3.6, 8.2 | 1.5, 3.6 | 1.5, 6.1 | 1.5, 3.1 |
| Its p99 on half, 90% and all | 2.1, 2.6, 2.6 | 2.6, 3.1, 3.1 | 8.2, 10, 10 | 3.6, 3.6, 3.6 | 6.1, 6.1, 6.1 | 3.1, 3.1, 3.1 |
| Disk write: p50, p99 | 0.6, 1.5 | 0.8, 1.5 | 1.0, 4.1 | 0.5, 1.5 | 0.5, 2.6 | 0.5, 1.0 |
| Its p99 on half, 90% and all | 1.5, 1.5, 1.5 | 1.5, 1.8, 1.8 | 3.6, 5.1, 5.1 | 1.5, 1.5, 1.5 | 2.6, 2.6, 2.6 | 1.0, 1.0, 1.0 |
| One iteration of a shard: p99 | 0.13 | 0.5 | 2.6 | 0.45 | 0.3 | 0.6 |
| Shards | 16 | 16 | 16 | 18 | 21 | 18 |
| Busy share of half of them, 90% and all | 56, 68, 72% | 99, 100, 100% | 100, 100, 100% | 93, 99, 100% | 74, 93, 98% | 92, 98, 99% |
| Their cores in user code | 6.7 | 6.6 | 11.1 | 9.3 | 14.9 | 7.8 |
| In the kernel: sockets, disk submission, polls | 9.3 | 9.6 | 5.5 | 8.7 | 6.1 | 10.2 |
| Of both, polling without work | 6.7 | 0.2 | 0 | 1.5 | 5.3 | 1.3 |
| Cores of background threads; of the load | 1.4; 9 | 1.7; 9 | 2.1; 9 | 1.4; 9 | 1.9; 7 | 0.9; 9 |

A shard never blocks on the disk, so a write's time is waiting for the request and not for the core. These counters do not split the kernel's time between sending and receiving, or idle polling between user code and the kernel.

## What it shows

- **At the steady load a request waits for the disk.** A write is half of the typical response, and the shards are idle for 42% of the time. There is little to gain: 0.5 ms separates the p50 from the limit.
- **At the open every shard is busy, mostly in the kernel.** The response's p50 is 1 ms above the commit's, which is the hops between gateway and leader, each behind a full iteration. Fewer packets would help.
- **FIX is bound by user code:** 11.1 cores against 6.6 for the same requests. Iterations five times as long then stretch every hop, and also the time until a finished write is noticed.
- **Quiet sessions saturate the clients first.** The generators, which use the Rust library, lagged by 160 to 570 ms at p99, while commits took as long as ever.
- **Why the last are last.** The slowest node's p99 is within one bucket of the median node's in each load but the quiet one, so no machine forms a tail. There the slowest gateways' p99 is twice the median one's, although they have only 4% more requests;
  the cause was not measured. With three nodes the load is uneven between a node's shards instead: the median one is 74% busy and the busiest 98%, and the commit's p99 is 3.5 ms above the write's.

So the native loads with busy sessions are within twice the limit. The work belongs on what a shard does for each FIX request, on the cost of a quiet session's request in the library and the gateway, and on the busiest shard of a large node.

## After the speed work of 0.5.0

Measured at `0fd0a416` in the same way, with one run of each load, on an otherwise idle 32-core EPYC virtual machine with at most 0.8% of steal time. No run had a violation. **This host is faster than the one above, so compare each column with
its own limit, and not with the first table.** [Performance](../docs/concepts/performance.md) has the runs that alternate with 0.4.0.

| | steady | open | FIX open | sustained | three nodes | quiet |
|---|---|---|---|---|---|---|
| Limit: p50, p99 | 0.65, 1.5 | 1.1, 3.3 | as open | 1.3, 2.1 | 1.8, 3.6 | |
| Member: p50, p99 | 1.1, 3.0 | 1.4, 2.4 | 3.7; 0.8% of the run refused | 1.3, 3.4 | 1.2, 4.0 | 1.8; 1.2% refused |
| Ratio of the p99s | 1.9 | 0.7 | | 1.6 | 1.1 | |
| Response at the gateway: p50, p99 | 1.3, 3.1 | 1.3, 2.6 | 3.6, 7.2 | 1.3, 3.1 | 1.0, 3.6 | 1.8, 5.1 |
| Its p99 on half of the nodes, 90% and all | 3.1, 3.1, 3.6 | 2.1, 2.6, 2.6 | 7.2, 7.2, 8.2 | 3.1, 3.1, 3.1 | 3.6, 4.1, 4.1 | 5.1, 7.2, 7.2 |
| Queue at the leader: p99 | 0 | 0 | 0 | 0 | 0 | 0 |
| Commit: p50, p99 | 1.0, 3.1 | 1.0, 1.8 | 1.8, 4.1 | 0.9, 2.6 | 0.8, 3.6 | 1.0, 2.6 |
| Disk write: p50, p99 | 0.5, 1.5 | 0.5, 1.0 | 0.8, 2.6 | 0.3, 1.0 | 0.3, 1.3 | 0.3, 0.9 |
| One iteration of a shard: p99 | 0.08 | 0.22 | 0.9 | 0.16 | 0.11 | 0.38 |
| Busy share of half of the shards, 90% and all | 46, 48, 48% | 92, 96, 98% | 100% | 85, 99, 100% | 59, 93, 97% | 89, 99, 99% |
| Their cores in user code; in the kernel | 7.2; 8.8 | 6.9; 9.2 | 9.8; 7.7 | 10.1; 8.3 | 15.5; 5.5 | 8.3; 9.7 |
| Cores of background threads; of the load | 1.7; 9 | 2.7; 9 | 5.1; 9 | 1.8; 9 | 1.9; 7 | 1.8; 9 |

The opens' counters cover only 0.5 s, so their core counts can exceed the number of shards. No node forms a tail: the slowest p99 is within two buckets of the median node's.

### What each change gained by itself

| Change | Gain | Entry |
|---|---|---|
| FIX labels stay encoded on replicas | shards' user time for a FIX request: 31.5 to 27.9 µs | [FIX](fix-path.md) |
| FIX is parsed and written in place; allocations are reused | 27.9 to 26.5 µs, within the noise; the FIX client 7.5 to 6.3 µs | [FIX](fix-path.md) |
| The Rust poller touches a quiet session less often | its user time: 5.4 to 4.0 µs per request | [sessions](many-sessions.md) |
| Feed streams with many readers are paced | the feed thread: 0.92 to 0.53 cores. No gain in the orders' p99 was shown | [feed](feed-thread.md) |
| One credit for a whole gateway | fair shares and no refused cancels in the simulator. **No gain on real processes, and probably the cause of the regressions below** | [admission](admission-credit.md) |
| No huge-page faults on a shard | a page is exposed for 0.07 ms instead of 7.7. No gain in latency was shown | [heap](heap.md) |
| Attaches skip a lookup | 0.4 cores during a mass login | [failover](failover-time.md) |
| Fewer cache misses in the log's compression | 25% of that step with 60,000 sessions | [applying](apply-path.md) |
| Not kept: fat LTO; batched applying on standbys | 4% of user time for a build of 8 minutes; 8% of applying, but a congestion test lost a third of its rate | [applying](apply-path.md) |

### What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| The open over FIX | The native open already fills the shards, and the rest of FIX's profile is flat | FIX needs 9.8 cores of user code against 6.9, and no function has over 3.3% of it |
| Quiet sessions; quotes beside them | The kernel's cost of one packet each way for each request, which a refusal also has | 12 of a generator's 16 µs, and 16 µs on a node. The quotes' load leaves each node 2 threads and needs about 2.5 |
| A failover, or a pause at the open | The logins of the lost node's sessions, on survivors that are already busy | 10,000 logins take 0.7 s on shards that were 92% busy; the outage is 10 to 20 ms |
| 3 µs per request | Three threads that never idle are 3 µs at that rate, so savings only shrink their batches | 3.7 to 3.8 µs |
| 3 ms at a million requests/s | Sends to members cannot be merged | TCP sends are 25% of each shard; batching the peers' system calls could gain about 2% |
| A microburst; a front-loaded open | Not isolated | |

### Regressions

The gateway's credit was the suspect, because it is the one new limiter, and it measurably lowered the rate of [nodes that share a CPU](bugs/overload_collapses_throughput.md). [A later experiment](admission-credit.md#is-the-credit-the-cause-of-the-hot-instruments-refusals) did not confirm that for the others.

- One hot instrument at 1.2 million/s refused 1.0, 2.7 and 6.9%, against 0.5, 0.2 and 0.1% for 0.4.0.
- At 5 million/s the cancels' p99 was 9 to 11 ms, against 8.
- On a host with 8% of steal time, one failover at a million requests/s refused 50%. Two runs of 0.4.0 refused 9 and 7%, at 4 and 2% of steal time.
- The fault check passed with three and with five replicas, on 14.5 and 18.6 million requests, with longest gaps of 437 and 760 ms while a quorum ran. But at 25% of steal time it refused 45 and 49%, mostly as `Overloaded`.
  The earlier check refused 2.5% at 10% of steal time.
