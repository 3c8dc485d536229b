# Compressing the log and the archives

## Problem

Three nodes on one host refused 4 to 24% of 2.5 million requests/s, although their shards were not saturated. The counters of the disk and of each thread showed why. For each request, each node wrote:

| File | Bytes |
|---|---|
| Write-ahead log | 48 |
| Archive | 43 |
| Recorded output | 38 |
| Snapshots | 4 |

That was 870 MB/s in 10,000 writes and 2,400 flushes per second, on a virtual disk with one queue, no FUA and a ceiling of 1.6 GB/s. A log write took 0.9 ms at the median and 4.9 ms at the 99th percentile.
With the archive and the output left in the page cache, it took 0.4 and 1.7 ms at 3 million/s. So the cause was the volume, and no pacing could remove it.

That run showed a second cause. Appends still took 19 ms at the 99th percentile, ten times their writes, and 257 ms under `written`. A segment lasted only 115 ms. When a checkpoint was a little late, the log
had no spare segment and waited while one was filled with 16 MiB of padding.

## Options

Only the chosen one was built. The other sizes are computed from the fields.

| Option | Bytes per request | Verdict |
|---|---|---|
| Records of variable length, written by the leader | 33 | The login token and both ids are large without their history. Every replica would decode them twice |
| The same without the token, if the leader's state proves it current | 24 | A session lookup at the leader, and a new rule for entries that are not applied yet |
| Differences within one entry | about 35 | An entry has some 30 requests of 48 sessions, so few have a predecessor |
| LZ4 | about 22 | Recorded output had dropped it for its CPU time |
| **Differences from the session's previous record, in the storage layer** | 18 | Chosen. Entries in memory and between nodes are unchanged, and so are all commands |

The codec is lossless for any bytes, so the record's layout decides only the ratio. Its state restarts with each frame of an archive, and with each checkpoint of a group in the log. Replay starts
a group there anyway, and stops at the first gap. A group's records must come from one encoder, which the log asserts.

Checkpoints are still paced by the uncompressed size. That keeps the memory and the restart time, and four segments now hold almost three times the delay of a checkpoint.

## Results

`throughput` on three nodes at 2.5 million/s, on an otherwise idle 32-core EPYC host. The runs alternate one build with a switch.

| | Without | With |
|---|---|---|
| Archived bytes per request | 42, 42, 43 | 18, 18, 18 |
| Written MB/s | 594 (while stalled), 882, 879 | 512, 551, 539 |
| Refused, % | 18.1, 2.8, 2.8 | 4.1, 1.6, 0.7 |
| p50, ms | 4.8, 3.7, 3.4 | 4.4, 2.9, 2.4 |
| p99 of an append, ms | 706, 10.2, 9.1 | 9.3, 8.1, 6.7 |
| The archive's thread, user + system % of a core | 4 + 27, 5 + 19, 5 + 19 | 12 + 14, 10 + 16, 12 + 16 |
| CPU time per request, µs | 9.0, 7.1, 7.1 | 7.5, 7.2, 7.1 |

The first run without compression was also the first on its machine, where touching new memory is slow. No compressed run waited for a segment. Data that does not compress still can.

**Wrong guesses.**

- I expected the archive's CPU time to halve with its bytes. The codec took what the kernel saved, so that thread still needs about 330 ns per request on three nodes, against a budget of 100.
- I expected the volume to be the whole cause. At 3 million/s, 4.7% was still refused, and leaving the recorded output in the page cache, at 307 MB/s, was no better (9.5%, with 1.9% of steal time).
  What remains is the latency of one write and its flush: 0.5 to 0.8 ms at the median and 3 to 5 ms at the 99th percentile. It rose with the steal time in every series, so the host's disk thread may be
  short of CPU time while 32 virtual CPUs spin. That was not isolated.

**Unexplained cost.** With compression the nodes read 31 MB/s from the disk instead of 1, and the snapshots' thread takes 30% of a core instead of 22. A trace of one node showed that
`Archive::compute_origin` scans a file up to each snapshot's index, only for that entry's term, and that `ReadWindow` then evicts what it has read. A file now spans several snapshots, so a later reader
may find it evicted.

That was the cause. An archive now remembers from which index its entries have the last term and configuration, so a snapshot reads nothing in that range. At 3 million/s the nodes then read 0 to 6 MB/s.
A partition's first snapshot had also decompressed all earlier entries for their terms, which was over half of the snapshots' thread in a run of 5 s.
