# Driving the `raft` crate

## Problem

Failover and hand-over must take a few milliseconds, a standby must never slow the leader, an idle
group must cost nearly nothing, and a crash of the replica process must not need Recovery, which
waits for every other voter.

## Decisions

These came from reading the crate's source. The rejected options were not built, so they have no
numbers.

| Question | Chosen | Rejected |
|---|---|---|
| Interface | `Raft` directly; new entries move to our `Log` after every step | `RawNode`: each `Ready` clones the new and the committed entries, withholds entries that the leader's own disk lacks, and queues heartbeat responses behind writes, so a stall of all disks would depose the leader |
| Timers | Our own; `tick()` is never called. Silence is counted in ticks that fire once after a pause | Raft's ticks: immediate failover needs its lease cleared by hand anyway |
| Early vote request | Deferred, and answered when the voter loses the leader too | Forcing the vote lets one cut link depose a leader; ignoring it costs a retry timer |
| Window | Bytes, enforced by returning fewer entries from `Storage::entries` | `max_inflight_msgs` alone: it counts messages, and each heartbeat response frees a slot |
| Hand-over | Stop serving, wait for the target's log, send `TimeoutNow`; 20 ms per phase | `transfer_leader` refuses proposals for an election timeout if the target stalls |
| Process restart | Rebuild Raft from the `Log`, then write a checkpoint | Recovery would stop a group that already has one voter down |
| Commit index in vote messages | Not sent | A pre-vote would teach a commit without raising the term; see below |

## Catch-up without Raft snapshots

Copying committed entries from any archive looks trivially safe, and is not. A follower answers an
append below its commit index by acknowledging that commit index. If it learned the commit from an
archive while it still follows a deposed leader, that leader takes the answer as an acknowledgement
of its own, different entries. So a chunk carries the source's term, and the receiver adopts it
first. This was found by reasoning; `rejects_deposed_leader_after_catching_up_from_archive` shows
the false acknowledgement when the rule is removed.

**Wrong guess:** that a fixed amount of retained log lets a standby switch from the archive to live
appends. In the first simulation run 12 of about 4,900 seeds made no progress. In the two that were
traced, the leader had always trimmed past the standby by the time it was probed, or the standby
chased a source that always had one more chunk. Now the leader keeps entries for a reachable standby
up to `max_retained_bytes`, and a copy ends at the source's archive end as stated in the chunk. The
next 100,000 seeds passed. The regression test is
`joins_live_traffic_that_outruns_minimum_retention`.

Reading 240 MB of 80-byte entries from one archive and appending them to another, serially in chunks
of 512 KiB, took 3.2, 3.9 and 4.1 s (0.8 s of it reading) on a 32-vCPU virtual machine with a load
average of 27. That is 58 to 76 MB/s, against the 34 MB/s that 2 GB in 60 s needs, and the reason for
a paced rate of 64 MiB/s. The network and the effect on live syncs were not part of this measurement.

## Hung disks

The first rule called a disk stalled while the commit index was beyond it. A stall of every disk at
once can leave the slowest one in that state, which would move a leader without cause. The rule now
counts only ticks in which the commit index advanced while an earlier write was still pending. The
test that prompted this kept failing afterwards, for another reason: its small backlog limit filled
up, and a leader with a full backlog rightly hands over.
