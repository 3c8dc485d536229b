# Bounding a leader's wall clock

This still governs timestamps. Transitions now need [a majority of all members' clocks](issued-trading-days.md).

## Problem

A partition's leader runs the schedule and stamps log entries from its own wall clock. With that clock a
day ahead it ended the trading day, which expired every day order. Correcting the clock did not help: a
transition is never repeated, and log time never decreases.

## Options

| Option | Assessment |
|---|---|
| Compare with the node's monotonic clock | Misses a node that boots with a wrong clock |
| Standbys refuse entries from the future | Makes replication depend on clocks |
| The leader hands over when it disagrees | It must still not act until then, so it needs the bound anyway |
| Bound only the schedule | One entry would still move log time, and with it the end of every volatility auction, a day ahead |
| Bound the schedule and the timestamps by the other voters' clocks | Chosen |

Peer heartbeats carry the sender's wall time, 9 bytes more. A leader uses its own clock, but at most 1 s more
than the latest of the other voters'. The latest, because one slow standby must not hold the market back. A
silent voter's clock continues from its last heartbeat, so that a leader which is cut off has no unbounded
entries to commit later. The cost is two lookups per log entry, and none per order.

The margin of 1 s is above the delay of a heartbeat, so synchronized clocks are used unchanged.

At first there was no lower bound, on the view that an operator can correct a late transition. But the partition then
trades after the close, which nobody can correct. A leader that knows both other clocks now also stays within 1 s of the
earlier one.

## Not covered

Two replicas with fast clocks confirmed each other, so the bound is now the median of all members
(`bugs/two_fast_clocks_end_day.md`). A majority of wrong clocks, as on one machine, still prevails.
