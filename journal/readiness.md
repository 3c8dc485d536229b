# What readiness means

## Problem

Operators pace disk replacements by `GET /ready`, and load balancers route members by it. An
[independent check](independent-fault-check.md) lost the control group that way. Reading the probe then showed four omissions:

- It ignored the control replica.
- It took a wiped voter for a learner, because an empty log names no voters.
- A wiped node was ready before it had the layout, and so before it had started its replicas.
- It ignored backfills, so three replacements in a row could lose old history.

## Options for the history

| Rule | Verdict |
|---|---|
| Not ready while any replica has a gap | Healing would take every gateway of a zone out of service, and a gap that nobody can fill would take out all three |
| Not ready while fewer than two peers are complete | A complete peer may lag behind the snapshot that was installed, and a follower cannot see that |
| Chosen: not ready from a start until the gaps of that Recovery are closed, unless every replica has a gap | Only the node that was just down stays out of service, for the length of its backfill |

The gap that a voter's later catch-up leaves [counts too](bugs/ready_ignores_missing_history.md), while a reachable voter can fill it.

A quarter of the cluster simulation's seeds now wipe a third replica as soon as all nodes are ready, and check the history.

## The slow control replica

One wiped control replica had needed over 0.7 s. **Wrong guess:** that its first chunk was lost before the bulk connection was up; such
frames are queued. A simulated cluster with replaced nodes reproduced it, with 1,030 to 1,118 ms instead of about 40. When a standby could
not serve the catch-up, the replica asked its next peer in order. A wiped node starts from the founding layout, so that could be a former
voter, which runs no replica and never answers. Each next source is now chosen by rank, like the first.

## The last copy

After two overlapping disk losses, one replica holds the old history. If it was then down for `heal_delay`, it was replaced, and on its
return it deleted that copy. A replaced replica now stays while its group's leader has a gap, unless an operator drains its node.
