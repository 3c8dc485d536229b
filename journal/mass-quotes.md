# Mass quotes and their protection

## Problem

Requoting 500 instruments took 1,000 messages, and the default throttle allowed ten rounds a second. After a move wider than the spread, every new bid met the maker's own old offer.
A sweep filled 500 of 500 quotes although the maker canceled at the first fill.

## What a quote is

| Option | Judgment |
|---|---|
| A table of quotes beside the orders | Every cancel path, limit, status request, snapshot and export needs a second case |
| An order with a flag | The flag enters the book's encoding, and finding a session's quote needs another index |
| An order with one of two reserved ids | Chosen. The order index finds it, and all of those paths work unchanged. It costs each order one comparison |

The ids are near 9 × 10^18. The highest two of 2^63 or 2^64 are what a program might already use as a sentinel.

## Reports

Each side becomes an ordinary order, replace or cancel in the book, so the export replays in a plain book. Their reports are left out: each costs a record on three replicas, a frame and a delivery.
A report has a fixed size, so the outcome cannot list the failed entries. Each failure is a report before it.

The first plan left out every report. But a trade break follows the trade's order through its reports, and would have reported the state of a later quote with the same id. So a quote that has traded keeps its reports, and
is canceled instead of replaced, which also keeps its executed quantity from growing all day.

Quotes are always post-only. A crossing quote would trade before its outcome, so its maker could not tell which of two quotes a fill belongs to, and a mass quote would contain matches of unbounded length.

A FIX mass quote without the `trade` role was suspected of getting a retryable refusal. It does not: each side is rejected with `NotPermitted`, as natively, and
`rejects_each_side_of_a_fix_mass_quote_without_the_trade_role` shows it. Only the code in 368 was the generic 99, and is now 9.

## Partitions

Every request has one partition and one outcome, and fences, resends and both libraries rely on that. A message for several partitions therefore takes consecutive request ids.

A mass quote never waits in a mailbox. It spans many, and a queued one could be passed by its own cancel or by a reset. While orders fill the commit window, quotes have a reserve of a quarter of it.

## Products

| Option | Judgment |
|---|---|
| A column of the listing, with an assigned key | Every client and FIX gateway needs a current directory before it can send |
| A prefix up to `:` or `-` | `NSE:RELIANCE` or `BTC-USD` would put a whole venue into one partition |
| The first word of a long name | Chosen. OCC names have that form already. The key stays a pure function of the name |

The product's hash takes 22 bits of the key, and the name's 40. Two of a product's 10,000 series collide with a probability of 1 in 22,000, which refuses the second listing. Products whose 22 bits collide share a partition, but
not their protection, which uses the whole hash.

## Withdrawal

A sweep of the owner's orders would first group all of them, because each requote moves an order out of its group. Instead each session has one bit for each instrument where it may have a quote. A cancel of quotes then costs
nothing for the session's other orders, so it needs no throttle. It is one command, which yields but is not divided into jobs.

## Cost

Commit `6fd39c6f` ran three times on a 32-vCPU AMD EPYC virtual machine, the third time with steal. CPU time is that of all nodes.

| Load | CPU time per request or entry (µs) | Refused |
|---|---|---|
| 3 nodes, 48 sessions, 1 million replaces/s | 7.6, 6.6, 7.2 | |
| The same changes of the books as 500,000 entries/s | 8.3, 8.4, 9.1 | |
| 2 million entries/s on 4,000 instruments | 5.4, 5.1, 6.1 | 16%, 12%, 22% |
| 6 nodes, 2 million entries/s on 250,000 instruments | | 91%, 94%, 96% |

An entry costs 0.55 to 0.64 of two replaces, which misses the goal of one half. The last row misses its target entirely. [quote-path.md](quote-path.md) has the causes.
