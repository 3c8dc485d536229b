# At-the-open, at-the-close and good-till-date orders

The only way to trade at any auction price was an aggressive limit. It is visible, and it is a candidate for the price: one moved a close from 100 to 109.
The options below were compared by reasoning, and only the chosen ones were built.

## Auction-only orders

**They are orders of the pool**, like waiting stops, so cancels, limits, credit and snapshots need no second kind. Each side of each auction has its own ladder,
created on first use, so the price search adds two cached sums to each of its steps and a book without such orders has no further memory.

**The reference price is a candidate if a market order takes part.** With limit prices alone, two market orders would not trade in an empty book, and beside one
stub bid at 50 they would trade at 50.

| How the feed shows a trade of a hidden order | Verdict |
|---|---|
| `AuctionExecuted` with a reference that no `Added` has | Every existing book builder fails on it, and ITCH has no such `C` |
| Only in the total of `Uncrossed` | Statistics, recent trades and ITCH's broken trades all count the single trades |
| Move the orders into the book before the uncross | Shows the limits of orders that never trade, and loses their time priority |
| **`Added` with the trade's price and quantity, just before it** | Chosen. No reader changes, and no state outlives the trade. It costs up to two more events for each trade |

**The rest is canceled with `Expired`, not `Unfilled`.** The rename history and the FIX recovery read `Unfilled` as "ended within its own request".

**A market order is valued at the reference price** and checked again at the uncross, like a sale. Without a reference price nothing would bound it, so it is rejected.

**They cannot be replaced.** `Replace` cannot express a market order, and would need a second path through the book.

## Good-till-date

**The date is 16 bits of days**, which fit the padding of `OrderTerms`, so no request, event or order grows. An index by book and date finds the due orders.

**An order expires at the end of a day with its date, or else when a later date opens.** Expiring on Friday what is dated Saturday would need the next day's date,
which a change of the schedule or an extra day can still make earlier. The check at the opening is part of every change of phase, so an instrument that was
halted meanwhile cannot trade such an order either.

**Without a schedule the date is that of the log time in UTC, but the end of a day counts its opening date.** Otherwise a day that an operator ends just after midnight UTC would expire the next day's orders.
The first version kept the opening date for everything. Its review found that a market which never closes then never expired an order, and that removing a schedule changed the date of the open day.
The leader now logs the expiry at midnight, and a day keeps the date of a removed schedule.

**The book learns the date from a control before each use**, so no snapshot of a book has it, and the reference model gets it from the same record wherever its replay starts.

## Cost

A plain request of the ledger's `flow` benchmark takes 1,126 instructions before this change and 1,122 after it, under `callgrind`.

`cargo bench -p lotus-ledger -- lifetimes` on a busy shared host, in ns per order over three runs. All orders are in one book, at 5,003 prices:

| Orders | Entry, 100 | Entry, 1 million | Close and end of day, 100 | The same, 1 million |
|---|---|---|---|---|
| Day | 1,340 to 1,790 | 450 to 470 | 570 to 690 | 410 to 420 |
| At-the-close | 1,690 to 1,880 | 1,170 to 1,220 | 1,020 to 1,370 | 790 to 850 |
| Good-till-date | 1,860 to 2,100 | 1,430 to 1,480 | 740 to 780 | 1,050 to 1,090 |

Each of the new kinds has an entry in a B-tree, which a day order lacks. The first indicative price of a million orders takes about 2 ms in steps, and that of 100 orders 35 µs with day orders and 60 µs with hidden ones.
