# The order book's data structures

## Problem

One thread serves hundreds of books, so the book's worst operation matters as much as its mean.
Cancels are 43% of the flow, one book holds 37,000 orders, stub quotes sit far from the market, and
most of the 4,000 books are small. The goal for the mean was 50 ns per operation and ten times the
speed of `nanobook`. **That goal is not met**: see Result.

## Method

`cargo bench -p lotus-book` has three flows: shallow (100 orders), deep (37,000) and market (4,000
books of 500). About 1% of prices are stub quotes. Each run's trades and cancels are checked against
the reference book. For the alternatives, copies of the crate with one module changed were linked
into one binary and run in turn, seven times each (three for market). That machine had 20 to 60 other
busy threads, so the table gives the median and range, and only large differences mean anything.
A stall is the slowest operation of a phase, each operation at its fastest of five runs.

## Alternatives

Nanoseconds per operation. The base is the trie, the sharded index and storage in 64-slot chunks.

| Variant | Shallow | Deep | Market | Stalls |
|---|---|---|---|---|
| Base | 65 (58-95) | 261 (139-328) | 1,060 (989-1,133) | growth 18 µs; repeated failing FOK 0.3 µs |
| Levels: `BTreeMap` | 78 (72-113) | 214 (140-345) | 983 (959-1,289) | repeated failing FOK 63 µs |
| Levels: sorted `Vec`, best last | 75 (61-97) | 314 (206-436) | 1,200 (987-1,315) | repeated failing FOK 7 µs |
| Levels: trie without the recent-level cache | 73 (66-96) | 183 (148-320) | 1,208 (1,121-1,219) | |
| Index: one `hashbrown` table | 68 (56-92) | 186 (139-297) | 1,028 (975-1,049) | growth 215 µs |
| Index: chained linear hashing | 66 (55-100) | 186 (125-325) | 1,045 (1,035-1,131) | growth 5 µs |
| Storage: one `Vec` | 57 (51-92) | 181 (117-267) | 787 (754-827) | growth 235 µs; 1,174 µs in another run |
| Orders not aligned to cache lines | 58 (56-93) | 186 (147-332) | 1,310 (1,283-1,349) | |
| `#[inline]` for `#[inline(always)]` | 72 (61-91) | 206 (154-340) | 1,207 (997-1,374) | |

The base's deep median is an outlier: it was 170 and 183 in the next two sessions.

- **Levels: a path-compressed trie.** In the mean it is only a little faster than `BTreeMap`. It was
  chosen for its bounds: removing a level touches two branches, the depth does not depend on the
  number of levels, and branches can cache quantities. With the other two, every failing
  fill-or-kill walks all the levels that it crosses, and a member can repeat that at will. The
  sums are computed on demand and invalidated by a flag, so other orders hardly pay for them.
  An array indexed by tick was ruled out without a trial: prices span 10^15 units.
- **Index: `hashbrown` shards, split by linear hashing.** The mean is the same as one table's,
  without its rehash. Chaining is as good, but leaves the probing to our own code.
- **Storage: 1,024 contiguous slots, then chunks.** One `Vec` is the fastest and has the worst
  stall. The combination was measured afterwards, against chunks only, on an idle machine: shallow
  59 to 56, deep 119 to 135. On the busy one, market went from 1,343 to 1,215. Most books are small,
  so it stayed. Chunks only is commit d888855.
- **Returning memory** rebuilds a drained book. At 1/16 of the peak that paused for 350 to 450 µs on
  the idle machine, and at 1/64 for 170 to 210 µs, so it is 1/64. Moving slots one at a time would
  avoid the pause, but moving a level means updating all its orders.

No gain, in an earlier measurement with shallow at 106: starting the descent at the best level instead
of the root (106), the cheaper `foldhash::fast` (107), skipping the division for a lot size of 1 (109).

## Result

On the idle machine, the first version took 70 ns (shallow) and 151 ns (deep). It now takes 56 and
135, which is 5.1 and 3.2 times as fast as `nanobook`. Market takes 795 ns, 1.4 times as fast.

The wrong guess was that the level structure would decide the mean. No variant moves the deep or the
market flow by much, while the same code is 14 times slower on market than on shallow. That points to
cache misses (the machine has no hardware counters to confirm it): a cancel reads the book, the
index's control bytes, its entry, the order and its level, each depending on the one before. The next
step is therefore not another structure but prefetching across the commands of one log entry.

## Bugs and checks

- The first benchmark hung, at 100% CPU in `nanobook`'s matching loop. Version 0.19.3 stores an
  order's position in its level's queue and cancels by that position, which is stale once earlier
  orders have left the queue. The flow now trades whole levels only, and its answers then match.
- Chunks of 256 slots made a book of 258 orders take 450 bytes per order in the worst case. A memory
  test found that, and chunks have 64 slots.
- The comparison with the reference book found no bug in the book. Six planted ones were each caught:
  a stale level-cache hit, two missing invalidations of sums, an off-by-one in the fill-or-kill limit,
  an equal-quantity replace losing priority, and splitting the wrong shard.
