# How log writes reach the disk

Sixteen nodes share a disk that completes about 18,000 synchronous writes per second, and every
acknowledgement waits for two of them.

Figures are from `cargo run --release -p lotus-journal --example log_latency`, on a 32-vCPU EPYC
virtual machine with one virtio disk and ext4. Each node appends 22,500 commands of 48 bytes per
second to 12 groups, with real checkpoints, for 3 to 5 s. Times run from the scheduled append to its
durable ticket. Builds and tests ran on the same machine (load average 9 to 25), so variants were
alternated, and single tail figures are unreliable.

## Backend

| 16 nodes | Runs | p50 µs, median (range) | p99 µs, median (range) |
|---|---|---|---|
| `io_uring` | 9 | 1,041 (811-1,200) | 2,135 (1,786-2,619) |
| kernel AIO | 9 | 1,160 (896-1,327) | 2,283 (1,851-7,991) |
| writer thread | 3 | 1,348 (1,254-1,480) | 2,803 (2,617-3,345) |

`io_uring` had the lower p50 in 8 of 9 pairs. With 3 nodes it tied with AIO (356-457 against
368-451 µs), and the thread took 524-607 µs. Submitting cost 15 to 25 µs with all three.

We expected a tie and had written AIO first. We kept `io_uring`: besides the 0.1 ms, it reaps
completions without a system call and needs one `unsafe` block. The commit "Add an io_uring log
backend beside kernel AIO" has both.

It has two costs. Container runtimes often forbid it, and those nodes get the thread. And closing a
ring does not wait for its writes, so a write of a killed process could reach a segment that its
successor has already recycled. That was reasoned, not observed. Each direct segment now holds a
`flock`, which lasts as long as any write refers to the open file.

Unexplained: with 3 nodes, p99 was either under 1 ms or several ms (up to 5.8) from run to run, with
both AIO and `io_uring`. It also occurred with 64 MiB segments and so almost no background work.
Competition for the CPU that takes the disk's interrupts is a guess that the busy machine did not
let us test cleanly.

## Writes in flight

Depth above 1 is sound here, because each frame states what was synced before it
([log-recovery.md](log-recovery.md)). It did not pay (kernel AIO, three runs each):

| p50 µs | Depth 1 | Depth 2 |
|---|---|---|
| 16 nodes | 896, 1,094, 1,143 | 1,446, 1,571, 1,687 |
| 3 nodes | 404, 394, 392 | 412, 391, 445 |

On a disk limited by operations, more writes only lengthen its queue. `write_depth` stays as an
option, with 1 as the default.

## Pacing background writes

Background writers use the page cache, and call `sync_file_range` after each piece. Here a 17th node
archives 10 million commands while the 16 are live (kernel AIO, three runs each). Without it, live
p99 was 1.9 to 2.3 ms in the adjacent runs.

| Piece | Live p99 ms | Archiving s | Creating 17 stores s |
|---|---|---|---|
| 32 KiB | 2.40, 2.14, 2.35 | 4.5-4.9 | 0.74-0.76 |
| 128 KiB (first guess) | 3.48, 3.05, 3.39 | 2.1-2.3 | 0.38-0.42 |
| 1 MiB | 3.59, 3.54, 4.04 | 1.2 | 0.31-0.35 |
| unpaced | 4.03, 3.48, 3.00 | 1.2-1.3 | 0.53-0.58 |

Only 32 KiB protects latency, and it is fast enough for a catch-up. But a fixed 32 KiB failed at
high rates: with 3 nodes at 1 million commands per second each, archiving fell behind, the log grew,
zeroing new segments took still more time from archiving, and p99 was 1.2 s (one run).

So the piece size follows the live write size, 16 to 1, from 32 KiB to 1 MiB. The same load then had
a p99 of 10.4 and 11.6 ms, at load averages of 28 and 41, where the ordinary 16-node case also took
12 to 14 ms. It has not been measured on an idle machine.

## Three million commands per second

With three nodes at that rate (about 860 MB/s with the archives), `log_latency` used to stall for seconds. It ran segment preparation and archiving on one thread, which
a node does not. It now has two, and a write can have 1 MiB instead of 256 KiB; the two changes were not measured apart. One run each of 3 s, at load averages of 30 to 60:

| Three nodes | p50 µs | p99 µs | Maximum µs |
|---|---|---|---|
| 1 million/s | 642 | 7,111 | 10,711 |
| 3 million/s | 2,195 | 9,039 | 15,367 |
| with `write_depth` 2 | 1,611 | 7,283 | 14,207 |
| with segments of 128 MiB, so that little is archived | 815 | 8,991 | 13,087 |

So the disk carries the rate, but a p99 under 5 ms is not shown, and archiving more than doubles the median. An idle machine of this kind writes 1.6 GB/s with `dd`.
On that busy machine, piece sizes could not be told apart: p99 ranged from 4 to 874 ms whatever the size.

A sharded cluster then held a p99 of 1.9 ms at 2.5 million requests/s with `written`, and missed 5 ms with `synced`. The guess was `write_depth`. On an idle machine, at
2.6 million/s for 2 s, three runs each showed that it is the piece size:

| Piece, in live writes | `write_depth` | p50 µs | p99 µs |
|---|---|---|---|
| 16 | 1 | 714, 854, 549 | 3,299, 4,655, 3,475 |
| 4 | 1 | 675, 751, 677 | 2,307, 3,307, 3,121 |
| 1 | 1 | 710, 715, 806 | 1,592, 1,579, 2,004 |
| 16 | 2 | 753, 612, 753 | 4,891, 3,239, 4,403 |
| 4 | 2 | 820, 557, 791 | 2,677, 1,731, 2,487 |
| 1 | 2 | 910, 651, 751 | 2,725, 1,435, 1,729 |
| 4 | 4 | 836, 713, 882 | 2,247, 2,439, 2,907 |
| 4, with segments of 48 MiB | 1 | 825, 498, 665 | 4,263, 2,225, 3,527 |

A fixed piece of one live write would let archiving fall behind on a disk that is limited by operations, as the fixed 32 KiB did. So the piece starts there and doubles, up to
16 live writes, for each tenth of the groups whose checkpoint is due. Copies of history, and `written`, keep 16. The table has fixed sizes; this rule was not timed on an idle machine.
At a load average of 30, two runs of 5 s had a p99 of 5.0 and 3.5 ms with it, and 4.6 and 6.4 ms without.

**That rule was removed.** On real nodes it lost to a fixed piece of 16 live writes. These are three alternating runs of `throughput` at 2.5 million/s with [compression](log-compression.md), on an
otherwise idle 32-core EPYC host. The first run of each row had 1.4 to 1.8% of steal time, except with `write_depth` 2, and the others at most 0.4%.

| Archive's piece, in live writes | Recorded output's | Refused, % | p99 of a log write, ms | p99 of a request, ms |
|---|---|---|---|---|
| 1 to 16 | 16 | 4.1, 1.6, 0.7 | 4.7, 3.2, 2.9 | miss, miss, 9.9 |
| 1 to 16 | 2, at least 128 KiB | 7.2, 0.6, 1.1 | 5.5, 3.0, 2.8 | miss, 10.4, miss |
| **16** | 2, at least 128 KiB | 4.9, 0.2, 0.3 | 4.9, 2.2, 2.2 | miss, 7.6, 8.0 |
| 1 to 16, with `write_depth` 2 | 2, at least 128 KiB | 0.6, 0.4, 1.2 | | 9.9, 9.0, miss |

So the rule's own gain was negative. `log_latency` writes no recorded output and no snapshots, which may be why it misled. Small pieces also slow the filling of a new segment, for which the log may be waiting.
The output's piece made no clear difference and stays at 16; the combination of 16 and 16 was not among these runs. `write_depth` 2 gained nothing certain.

## Bursts, and the CPUs of the writers

At 3 million requests/s, three nodes on one 32-core EPYC host still refused 1.5%. A C program separated the disk from the nodes: three threads wrote 65 MB/s each with `O_DSYNC`, and
others wrote 450 MB/s in files of 4 MiB. The percentiles are weighted by time, as a request meets them. Each row is one run of 1.5 s on an idle host.

| Background writers | Piece | Log write, p50 and p99 in ms |
|---|---|---|
| none | | 0.21, 0.40 |
| 6, each file at full speed | 1 MiB | 0.24, 7.6 |
| the same | 256 KiB | 0.27, 2.2 |
| the same, in the idle I/O class | 256 KiB | 0.28, 2.0 |
| the same | 64 KiB | 0.36, 1.0 |
| 6, at an even rate | 256 KiB | 0.23, 1.2 |
| 3, at an even rate | 128 KiB | 0.36, 0.75 |
| the same with `O_DIRECT`; with `fallocate` | 128 KiB | 0.45, 0.89; 0.39, 0.81 |

So the disk carries the volume, and the tail is the bytes in its queue. The replicas of a partition complete a chunk or a snapshot at the same entry, so their bursts coincide.
These are runs of `throughput --nodes 3 --rate 3000000 --seconds 4` with 0.5 to 1.1% of steal time. The switches are in no commit on main.

| Change | p50, ms | p99, ms | Refused, % |
|---|---|---|---|
| none: pieces of 1 MiB | 3.1, 3.2 | miss, miss | 1.7, 1.5 |
| **pieces of 256 KiB** | 3.1 | 9.3 | 0.8 |
| the same, in the idle I/O class | 3.7 | miss | 4.2 |
| the same, at an even 220 MB/s per node | 3.4 | 8.7 | 0.5 |
| that, with `O_DIRECT` for recorded output | 3.2 | 9.0 | 0.5 |
| 128 KiB at an even rate; with `O_DIRECT` | 3.9; 3.5 | miss; miss | 3.2; 1.8 |
| `durability=written` | 1.4 | 5.5 | 0.4 |
| all files in memory | 1.8 | 4.9 | 0.2 |

I had expected the smallest pieces to win, as they did in the program. But the three CPUs that no shard or generator has were saturated: snapshots took 0.8 of a core, the archives 0.77,
the feeds 0.6 and recorded output 0.36, and nine threads waited for them on average. Each piece ends with a wakeup, which then waits milliseconds.
A block trace also showed that the archives synced 865 times per second, with 1,500 writes of metadata, because each 512 KiB of a group's entries started a job. That is now 2 MiB, and the job prefetches each next entry.

A second series alternated one build on another such host. Runs with over 1% of steal time are marked †.

| Change | p50, ms | p99, ms | Refused, % | The archives' threads, ns per request |
|---|---|---|---|---|
| pieces of 1 MiB, jobs of 512 KiB, no prefetch | 2.7, 3.0, 2.2 | 7.5, miss, 10.6 | 0.30, 1.35, 0.73 | 250, 250, 253 |
| **pieces of 256 KiB, jobs of 2 MiB, prefetch** | 2.8, 2.6, 2.3 | 7.9, 7.6, 7.1 | 0.32, 0.17, 0.14 | 217, 217, 220 |
| the same with 128 KiB | 3.9†, 2.7 | miss, 7.1 | 2.1, 0.20 | 230, 220 |
| a second write in flight once 32 KiB are queued | 4.7†, 2.3 | miss, 9.3 | 8.6, 0.65 | |
| a scheduling slice of 50 ms for pinned threads, so that kernel workers preempt them | 3.3 | miss | 1.8 | |
| six threads per node, which leaves six CPUs for background work | 3.1 | miss | 4.0 | 197 |

The job size and the prefetch were not timed apart. **The goals of 5 ms and of 100 ns are missed.** With its files in memory the cluster only just reaches 5 ms, so no change to the disk path alone can meet that goal on one host.
In a profile, the archive's time was half the kernel's and a third compression. Only an archive that takes over the log's compressed bytes would avoid that third.

The first run on a new virtual machine refused 6 and 12% in the two series. The writers then took up to three times their usual CPU time, presumably because the page cache grows into memory that the host has not backed yet.
Evicting what they have written might avoid that, but sends every read of the day's history to the disk. It was not tried.

## Whole blocks under `written`

A segment is evicted from the page cache when it is created, so the scheduler's `pwrite` of part of a block waited for a read of that block. A write that enters a
block now pads it to its end, which needs no read, and later writes find it cached. Reading each segment beforehand was the alternative; memory pressure would undo it.
At 300,000/s, one run after the change had 7, 52 and 136 µs in the call at p50, p99 and p99.9. There is no run of the old code beside it.

## One log for several shards

Each shard but the first encodes its records and sends them to the first, which copies them into the one log. The checksums stay there, because they cover a frame's
offset. A log for each shard would tie the files to the thread count, and multiply the syncs on a disk that is limited by them; it was not built.

## Archive reads

With 10 million commands archived (about 500 MB, in the page cache): opening the store took 60 to
130 ms, reading everything 0.46 to 0.82 s, and a read at a random index 2.0 to 3.5 ms. That read
verifies one 8 MiB file to build its index. A stored index would save those milliseconds at the
price of another format to keep consistent; reads are background jobs, so there is none.
