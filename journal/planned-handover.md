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
another, so syncs of 1 ms can add up to more than 5 ms. The tests were then relaxed to syncs of 0.7 ms and to the added
latency, which was wrong; the next section restores them.

Rejected without building:

- **Campaign before the target has synced the log.** If the target's disk hangs, the voters have left
  the term and the old leader cannot resume. The inherited entries would also be uncommitted, which
  costs the saved sync again.
- **Open streams before the fence commits.** It saves a sync, but a refusal is then truthful only if
  no other log holds the order.
- **Extend the deadline of held orders.** It breaks the promise that no order is sequenced late.

## Reserving the term

The remaining pause was the log's commit, the votes, the first entry and the fence. A start spends the vote of the stored term
anyway, so a voter can store the next term beforehand, while trading continues, and later vote in it without a write. The first
entry can wait for the fence and share its write.

Same setup, 500 hand-overs per cell. *Busy* adds a second partition, so that every write queues behind another.

| Version | Runs with refusals, idle / busy | Slowest order of the median run | Of the worst run |
|---|---|---|---|
| Before | 3 / 1 | 4.7 / 5.0 ms | 6.4 / 6.4 ms |
| Reserved term | 0 / 0 | 3.85 / 3.95 ms | 4.9 / 5.2 ms |
| And the first entry shares a write | 0 / 0 | 3.55 / 3.95 ms | 4.45 / 5.2 ms |

The tests again use syncs of up to 1 ms and limit the whole latency to 5 ms. The busy case is new, and limits what the hand-over adds:
in 4 of its 500 runs the slowest order still took 5 to 5.2 ms in all.

Rejected without building:

- **Always store the next term.** Failovers would gain a sync too, but every restart would depose the leader.
- **Never sync a vote, and rely on Recovery.** Its argument covers a minority of old disks, and a power loss would make all of them old.
- **Let the old leader commit the gateways' fences with its last entry.** It would save another commit, but the successor must then
  open each stream exactly once without a log entry to prove it.

## Cost

If the target's disk hangs after its last acknowledgement, it leads with that disk until it notices. A voter that restarts while it
holds an unused reservation returns with a higher term, which causes one election.
