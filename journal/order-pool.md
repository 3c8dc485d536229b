# One order pool for each partition

**Problem.** Applying has a budget of 250 ns per request and replica, over 4,000 books with 2 million orders. It took 360 to 970 ns.
Each book had its own slabs and index, so every address depended on first loading the book. Prefetching ended with the entry,
which has one to four requests at the required rates. And the applier changed books through closures, as readers could.

**Decision.** The books of a partition share one slab, one order index and one level index, so a request's buckets are known from
the command alone. The ledger decodes 16 commands ahead, across entries. An instrument process holds its book's head, without which
the pool cannot change that book, and handles typed commands with the pool on loan. The pool also lets a session's orders be
[linked across books](bounded-commands.md#mass-cancel).

**Result: the budget is missed.** `cargo bench -p lotus-ledger` checks every trade and cancel against the reference book. These are
ns per request, as ranges of three runs. The three binaries ran at once on a host with a load of 35 on 32 cores.

| Requests per entry | Own slabs | Shared pool | With the changes below |
|---|---|---|---|
| 1 | 840-971 | 722-853 | 809-1,002 |
| 4 | 522-743 | 490-503 | 421-499 |
| 64 | 361-488 | 330-354 | 314-391 |
| An event of a sweep of 100,000 icebergs | 115-130 | 79-88 | 81-95 |

That benchmark commits one entry at a time, so it does not show the look-ahead across entries. In the simulator's `open` load an
activation applies about two entries.

The instruction count rose. These are the instructions below `Applier::apply_committed` for each action that reaches a book, in
`cargo bench -p lotus-sim --bench iteration`. The second row also includes the new feed queue and the firms' allowances, and its mix
differs: in `open`, 65% of the offered requests reached a book instead of 99%.

| Change | `open` | `burst` | Effect on time |
|---|---|---|---|
| Own slabs | 2,514 | 2,246 | |
| Shared pool, session lists, typed commands | 2,924 | 2,546 | above |
| Two entries per bucket instead of three, a vectorized split, decoding without bounds checks, prefetch stages without branches, a prefetch in the report ring | 2,936 | 2,566 | splits fell from 4.7% of the samples to about 1% or less; the rest is within the noise, and was not measured separately |
| Reports built in place, no risk check for a cancel | 2,898 | 2,510 | within the noise |

**Where the time goes.** About half of the ledger's samples are in the apply loop with its inlined prefetch stages, mostly on the
prefetch instructions and the first load after them. A lone request has four dependent misses (bucket, order or level, neighbours,
branch) with nothing to overlap, which explains the first row. Of 2,510 instructions, about 650 change the book, 500 number, store
and send reports and feed messages, 250 decode, and most of the rest prefetch, check and dispatch.

**Costs elsewhere.** One shallow book that fits the cache went from 66 to 94 ns per operation, because each slot access now passes a
chunk table and each order joins a list. A book of 37,000 orders with prefetching went from 250 to 177. The worst case per order
rose from under 256 to under 300 bytes. A drained book's memory serves other books, but is no longer returned.

**Wrong guesses.** Removing the decoder's bounds checks saved no instruction. Sharing the pool was expected to save instructions too.

**Not built.** Running the stages on entries that are appended but not committed, one stage in each activation, would hide the
misses of small entries. It would decode twice, and helps least in bursts, where time is scarce. A fixed request layout would remove
most of the decoding, and a compact report ring the full reports that a standby still builds.
