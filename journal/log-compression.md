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
| **Differences from the session's previous record, in the storage layer** | 16 | Chosen. Entries in memory and between nodes are unchanged, and so are all commands |

The codec is lossless for any bytes, so the record's layout decides only the ratio. Its state restarts with each frame of an archive, and with each checkpoint of a group in the log. Replay starts
a group there anyway, and stops at the first gap. A group's records must come from one encoder, which the log asserts.

Checkpoints are still paced by the uncompressed size. That keeps the memory and the restart time, and four segments now hold almost three times the delay of a checkpoint.
