# Commands that can pause anywhere

**Problem.** Only trades and cancels could pause. A fill-or-kill order under self-trade prevention walked every order ahead of
the firm's own, so 200 of them behind 37,000 orders froze all replicas for up to 1.3 s. A mass cancel scanned every book, so 240
a second that matched nothing blocked a partition of 1 million orders for 8 s. Reading the code found more: the first level sums
of a deep book, the compaction of a drained one (400 µs at 37,000 orders), the search for an expiry cursor whose order was
canceled, and the loops over instruments and sessions in a change of rules, at the day's end and after a rebuild.

## Preparations

A skip record names a position in the log, and old logs must keep theirs, so a new pause must not take one. The unbounded parts of
a command are therefore a *preparation*: it fills caches in steps of 64 visits, changes nothing visible, and is repeated at the
command's own position until it is complete. The command is right without it, so replicas with different caches agree.

## Mass cancel

| Option | Cost of an ordinary order | Verdict |
|---|---|---|
| A count for each firm, book and side | one lookup | One own order among 1 million still needs the scan. Not built. |
| A list for each session, book and side | most of 60,000 sessions have one order in a book, so each order would create and register a list | Not built. |
| A list for each firm, grouped on demand | two links | One session's disconnect would group the whole firm's orders. Not built. |
| A list for each session, grouped on demand (chosen) | two links and one lookup | A request visits only the requester's orders, and those that it leaves only once. |

This reverses [the first decision](mass-cancel.md) against such lists. The links took the place of the price, which the level has,
so an order is still one cache line. Books are passed by adding to the position. The test of those positions was also run on the
scanning code, and caught a position that the new code lost after a skipped book.

Beside 200,000 orders of another firm in a partition of 1,000 books, a mass cancel of none or one order now takes under 40 reductions.
Canceling 1 million orders went from 488-553 to 133-139 ns each, in the ledger alone. On three busy nodes it blocked the partition
for about 0.5 s, which misses the target of 0.3.

The remaining cost: a session's first mass cancel groups all of its orders in the partition, even if it names one instrument.

## Fill-or-kill

An order that the first eight makers fill needs no totals. Otherwise the level sums decide. Under self-trade prevention the check
builds a second ladder of the firm's own orders on that side, which follows them until the last has gone.

- Cancel-resting subtracts the own ladder's sums. Walking the own orders instead would let a firm repeat the stall with 37,000 of its own.
- Cancel-incoming and cancel-both need the displayed quantity ahead of the first own order, which no total gives. It is scanned in
  steps, and kept as an upper bound, because orders only join behind. A killed order scans again only if the own order or the queue ahead
  of it has changed. An exact count would cost every removal in that level one update for each firm.

A repeated killed order takes under 64 reductions in each of these shapes.

## Instruments

Under `one_for_all`, one crash stopped and started every instrument process in a single activation. They now have their own
supervisor, and the applier exits with any of them. A surviving owner drops the requests of an earlier sequencer. The rebuilt
books are installed in slices, and a job frees the old pool. Removing a replica still stops its instruments at once.
