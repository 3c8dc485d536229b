# Why drains and restarts missed deadlines

## Problem

Under `steady`, a drain missed 10% of its worst second and a rolling restart 7%. In the simulator both miss nothing, so the cause
was a cost that it does not model. A profile of 6 nodes with 18,000 sessions, by thread and by 100 ms, showed four. The host was too
busy for latencies, so the figures are CPU time from single runs.

| Cause | Evidence | Change | Afterwards |
|---|---|---|---|
| Each layout change made every node rewrite and sync all control records, which include every login | 40 to 70 ms on the write threads, at each of a dozen changes | Small changes go to `recent-state` | at most 18 ms in any 100 ms, the copied replicas included |
| 3,000 sessions moved in 0.6 s | The other schedulers went from 55% to 80% busy | A move takes up to 4 s | no visible step |
| A stopping node woke every subscriber in each iteration | Its scheduler was 99% busy while it still led | It wakes them once | not profiled again |
| A new replica used up the [populated memory](heap.md), so the scheduler took huge page faults | 8, 15, 51 and 65 ms per drain | A large heap is populated 32 MiB ahead instead of 8 | 0 and 9 ms with a constant 32 MiB, for 70 MB more |

**Wrong guesses:** the hand-over, which took 1.2 to 1.6 ms in the logs; and attaching everywhere, which was a small part of a
move beside the kernel's work on sockets.

One file per record would also have avoided the rewrite, but then no set of records is replaced atomically. `recent-state` names the
version of the `state` that it extends, so an outdated one is ignored.

## A restart on a shared disk

Sixteen nodes shared one virtual disk of about 1 GB/s or 50,000 operations/s, which their syncs kept nearly full. When a zone
restarted, 30 to 75% of the worst second missed. The disk's counters showed why: the five nodes read 320 MB to open their stores,
then wrote 130 MB and read 200 MB more within two seconds, although each had missed 3 MB of log. After a wipe they wrote 330 MB of
zeros at 600 MB/s. Live operations halved meanwhile. Reading, and writing during the open, in pieces of 32 KiB left 7 to 12%.

`strace` and `/proc/PID/task/*/io` attributed the bytes. The table has the MB that one restarted node of 3 moved to or from the
disk, with 6 partitions and 22,500 sessions, in three runs of each version.

| Bytes | Before | After | Change |
|---|---|---|---|
| Open: reading four segments, once each | 67 | 67 | throttled |
| Open: reading each group's last archive file and the control records | 7 | 7 | |
| Open: zeros for a new first segment, while an old one was deleted | 16.8 | 0 | A placeholder of one block holds the name until the manifest is durable. An old segment is then renamed over it |
| Open: writing the manifest | 1.5 | 1.6 | |
| Rebuild: reading archives | 11.7 to 12.4 | 3.2 to 3.4 | The open leaves what it verified in the page cache, and a read leaves its last window there. The two were not measured apart |
| Archiving, to the end of the run | 8.4 | 7.1 to 8.5 | |

**Wrong guesses:** that segments were read twice, and that a start rewrote the control records. The trace shows neither. It also
shows no source reading its archive after an absence of 2 s, so the pacing of transfers is unchanged.

**The throttle.** The fastest piece of a file stands for an idle disk. While 12 of the last 32 pieces took more than twice as long,
the open reads segments and writes zeros at 41 MB/s. No delay takes a file below that average, so four segments take 1.6 s unless
the disk is slower anyway. On a busy host the segment reads went from about 0.5 s to between 1.1 and 1.7 s. The effect on missed
deadlines is not measured yet. Allocation for a running log is never throttled.

| Rejected | Why |
|---|---|
| Stop reading at the first unwritten block, or skip spare segments | A valid frame after a gap is the only evidence that the gap is damage |
| Start the new stream in the last spare segment, without a rename | A new manifest beside the old segments would pass as an empty log |
| Rename an old segment before the manifest is replaced | A crash in between would look like a lost segment |
| A fixed rate | It would slow every start on an idle disk |
| A delay in proportion to the excess latency | It puts no bound on the restart time |
| Throttle rebuilds | A group may be waiting for that replica to lead |

## Clients without the libraries

`scripts/bench-clients`, one run on a busy host, whose own stalls reached 150 ms. The longest time without an accepted order, in ms:

| Gateway | Python library | Minimal version 1 client | Stock QuickFIX |
|---|---|---|---|
| stops | 133 | 147 | 1,076 |
| is killed | 37 | 40 | 96 |
| is paused | 32 | 244 | 4,075 |

QuickFIX reconnects once a second and finds a pause by heartbeats of at least a second. The venue can shorten neither.
