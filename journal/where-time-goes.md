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
