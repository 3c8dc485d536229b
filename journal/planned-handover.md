# Planned hand-over

## Problem

Balancing, draining and restarts all move leaders, and must refuse no order. An order that arrives
when the leader stops serving has 5 ms to be sequenced. It waited for five syncs: the log on the
target, the target's vote, another voter's vote, the new leader's first entry and the gateway's fence.

## Options

Measured in the cluster simulator (`tests/handover.rs` in `lotus-sim`) with syncs of 0.25 to 1 ms, a
0.1 ms round trip and an order every 50 µs; 80 hand-overs per row. The slowest order of a run takes
1.8 ms without a hand-over. The latency is the median over the runs without a refusal.

| Version | Runs with refusals | Slowest order |
|---|---|---|
| None of the three changes | 13 | 5.5 ms |
| All three | 2 | 4.7 ms |
| All but: request votes before the own vote is synced, and count them after it | 7 | 5.1 ms |
| All but: serve at once if every inherited entry is committed, which the next row needs | 2 | 5.0 ms |
| All but: send entries before the first one is acknowledged | 2 | 4.85 ms |

**Wrong guess:** that serving at once saves a sync by itself. A trace showed the fence sitting on the
new leader for 0.9 ms, because Raft sends a follower one append until that is acknowledged.

**Wrong guess:** that the sequencer's margin for a typical commit caused the last refusals. The
estimate restarts at zero with each leadership. The three remaining writes can each queue behind
another, so syncs of 1 ms can add up to more than 5 ms. The tests therefore use syncs of up to 0.7 ms,
for which the worst case fits. With slower disks the goal is missed now and then.

Rejected without building:

- **Campaign before the target has synced the log.** If the target's disk hangs, the voters have left
  the term and the old leader cannot resume. The inherited entries would also be uncommitted, which
  costs the saved sync again.
- **Open streams before the fence commits.** It saves a sync, but a refusal is then truthful only if
  no other log holds the order.
- **Extend the deadline of held orders.** It breaks the promise that no order is sequenced late.

## Cost

If the target's disk hangs between its last acknowledgement and its vote, the other voters have
already voted, and the group waits for an election timeout. Before, the old leader would have resumed.
