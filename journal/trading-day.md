# Running the trading day from the log

## Problem

At the open 4,000 instruments uncross while 600,000 requests arrive in one second, and at the end of
the day 2 million orders expire. The scheduler thread cannot pause for either. An uncross must happen
exactly once, although the leader can die at any point, and replay must not read a clock or a
configuration file.

## Options

None of the rejected options was built; the reasons are arithmetic or counterexamples.

| Option | Why not |
|---|---|
| One command opens the partition | A node holds 12 replicas of 62 instruments, or of 333 in a three-node cluster. All their uncrosses would run back to back |
| The first order after the open uncrosses its instrument | At 600,000 requests per second nearly every busy book uncrosses within a few milliseconds, unpaced, and idle books still need a sweep |
| The leader keeps a list of `Uncross(instrument)` commands to send | A successor does not know what was in flight. It would need the gateways' fence, and a repeated command could uncross the *next* auction |
| The schedule is in the log and replicas act on entry timestamps | Time-zone rules become part of the journal format, and an idle partition has no entries |
| The control group drives the day | Trading must continue without it, and so must the close |

**Chosen:** the log holds the partition's market phase, and the leader proposes `Advance(instrument)` for
each instrument that differs from it. The command names no phase. What it does is a function of the replicated
state and the entry's timestamp, so a duplicate does nothing and a new leader needs no hand-over. The
same command ends a timed auction and expires the next 128 day orders. The leader has one batch in flight,
of at most 16 commands or about 128 orders; an uncross is always one command.

## Consequences

- Instruments open over several commit round trips, in order of listing. That is harmless at the open, where a
  late order joins the auction. At the start of the closing auction it would let an order trade after
  continuous trading has ended. So a request first applies its instrument's pending change, unless that takes an
  uncross. In continuous trading this costs one comparison.
- Catching up blindly after a long outage would run yesterday's closing auction this morning. The leader
  therefore logs only the net effect of the missed transitions, and an end of day that finds the market still open
  abandons the auctions. Missed days still count, so that all partitions agree on the day number.
- The expiry needs a cursor that is equal on all replicas, and storage slots are not: they differ after a
  snapshot is loaded. The cursor is the next order's rank. Restarting from the best price instead would pass over
  every good-till-cancel order again in each step.
- Indicative prices are published every second whether or not they changed. Publishing only changes would
  save at most 4,000 messages per second, but a late subscriber would need them in the snapshot.

## Long commands

An uncross, an order that sweeps the book and the ITCH restatement each ran in one scheduler turn. They now pause like
a mass cancel: no other command of the partition runs in between, so the result does not depend on the pauses.
Thread CPU time on one book with 37,000 orders at 37,000 prices, three runs of a release build on a busy host, without
the cost of sending the output:

| Command | Whole command | Median slice | Longest slice |
|---|---|---|---|
| Uncross with 18,500 trades | 15 to 17 ms | 0.1 ms | 0.4 ms |
| One order with 18,500 trades | 10 to 13 ms | 0.15 ms | 0.5 ms |
| Restatement, with a reader | 26 to 41 ms | 0.02 ms | 0.5 ms |
| First indicative price, which fills the ladders' cached sums | 0.8 to 1.7 ms | | the same |
| Fill-or-kill check that visits 18,500 orders | 3.0 to 4.3 ms | | the same |

- The guess that publishing dominates a sweep was wrong. With only the output sliced, the first slice took 12 to 15 ms.
- The auction price was a pass over every crossing level. It is now five binary searches over the cached sums.
- A command that panics must release no output, but earlier slices already have. So each step has its own position in
  the log, and a skip keeps the trades before it, cancels an incoming order's remainder and halts the instrument.
- **The last two rows are not sliced.** The fill-or-kill check visits orders only if the book has the quantity, and
  self-trade prevention or the volatility band is on.

## Rules chosen

- **No market orders in auctions.** They would rest without a price, which the feed, ITCH and the notional limits
  cannot express. An aggressive limit has the same effect, because bands do not apply in auctions.
- **The price band follows the order's own side** once that has passed the last trade. A band around the last
  trade alone deadlocks: after news moves the price by more than the band, no order can reach the other side.
- **Market protection is measured from the best opposite price and also limited by the band.** The first alone
  trades with a stub quote when nothing else is there.
- **An iceberg shows at least 1%.** Otherwise one order of 10^15 that shows 1 makes a single command run forever.
- **Self-trade prevention cancels the incoming order by default.** The sender sees the result at once, and
  one order cannot remove an unbounded number of others.

## Cost to plain orders

An order still takes one cache line. Its firm and options took the space of the executed quantity, which moved,
with the traded value and the iceberg fields, to a 48-byte extension that only partly filled and iceberg orders have.

Instructions per operation of `cargo bench -p lotus-book` under callgrind, over 300,000 operations, with every report
and feed event built. The last two rows come after an unrelated change to the order index.

| Version | Shallow | Deep |
|---|---|---|
| Before | 581 | 737 |
| With order options, auctions and totals in reports | 636 | 814 |
| The same, with the three price controls on | 652 | 833 |
| New index | 547 | 755 |
| New index; plain orders and cancels inlined with constant options | 527 | 737 |

The aim was no cost, and **about 35 instructions (6%) remain** in the shallow flow and 59 (8%) in the deep one. The
guess that the larger event was copied through the stack was wrong: reserving before the push changed nothing, and
building it inside `extend` cost 28 more.

## Checks

- The comparison with the reference book and 12,000 simulator seeds found no bug. Of nine planted ones, eight were
  caught. The ninth, in the search for the level after the expiry's cursor, needs that level's branch to vanish between
  two steps. The comparison now cancels orders between steps, and catches it.
- Reading the code found that the applier's slice counted commands, so a standby that was behind could expire
  130,000 orders in one turn. It now also counts feed messages.
- A benchmark that ended during an auction failed its history check: the feed no longer stops with the last request.
