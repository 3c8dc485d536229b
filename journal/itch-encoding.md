# ITCH is numbered by the ledger and created only for readers

## Problem

ITCH message N must be the same on every replica and in every replay, but ITCH is not a one-to-one image of
the native feed. It omits invisible events, adds directory and system messages, restarts each day, and needs
order references that are unique across instruments. Some book builders index an array by reference;
`itch-book` refuses 2^36. The order path must not pay for any of this while nobody reads ITCH.

## Numbering

1. **A translator beside the native ring.** It cannot start at message N without counting from the start of
   the day, so it needs checkpoints of its own.
2. **A second ring that is always filled.** One more cache line written per event, for nobody.
3. **A counter in the ledger, and a recorder that exists while a reader holds a lease.** Snapshots carry the
   counter, so the existing replay finds any message. The first reader's earlier messages come from a job.

Only 3 was built. Under callgrind, `lotus journal verify` of 299,764 requests on three replicas spent 9.4
million of 3,157 million instructions in the lines of the per-event hook: about 10 per request, or 0.3%.

## References

A native reference is the instrument's sequence number.

| Option | Why not |
|---|---|
| Instrument in the high bits | exceeds 2^36 at once |
| `sequence × 4,096 + instrument` | exceeds 2^36 after 17 million events of one instrument, and sequences never reset |
| A counter, stored in each order | 8 more bytes in the hottest structure, read or not |
| Fixed blocks of sequence numbers | the table grows with the messages of the day |

Blocks that double in length need one integer per doubling and waste at most half. They start at multiples
of 1,024 of the absolute sequence number, so the order path tests bits of a value that it already has, and
reads no table. Orders that survive the night are numbered by rank when the day ends. That step was first left
unsliced because the market is closed then, but the node also sends heartbeats; [it now pauses](trading-day.md#long-commands).

## Values that do not fit

At first such values saturated and set a bit of the tracking number. No stock book builder reads that bit, so one
offer above 200,000 made every subscriber's book wrong.

| Option | Result |
|---|---|
| Omit the order from ITCH | it needs the price at every later event, which a removal does not carry, and the order can still trade |
| Reject it in every venue | the Bitstamp recording has 330 of 156,889 orders above 200,000 (up to 483,980,000) and 73 above 2^32 units |
| A range for each instrument | a subscriber would see part of the market and take it for all of it |
| Reject it, unless the venue has no ITCH (`extended_range`) | chosen |

The range is part of the logged trading rules, and the first rules fix it. Lowering it would leave orders that ITCH
cannot restate, and raising it in a rolling restart would silence a feed whose subscribers still get heartbeats.
Locate codes are checked when the configuration is read, when the operator lists, and again when the listing is
applied, because two concurrent listings can both pass the second check.

Timestamps count from midnight UTC, because the schedule's time zone is configuration and
not in the log.
