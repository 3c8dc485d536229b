# Real order flows

## Problem

Synthetic traffic only contains what its author thought of. Two public recordings were converted to scripts
with the example `convert_flow` and run through a three-node cluster. Neither is in the repository.

- NVDA, 8 June 2010, pre-open to 09:35:22: `inst/extdata/sample.txt` of the R package `orderbook` 1.03, by
  Andrew Liu, Khanh Nguyen and David Kane (GPL-2.0-or-later).
- Bitstamp BTC/USD, 2 May 2026, 30 minutes: the sample data of the Python package `ob-analytics`, by Mark
  Zielinski and Philip Stubbings (GPL-2.0-or-later); data from Bitstamp.

```sh
convert_flow nvda sample.txt --speed 50 --max-gap-us 10000 --min-gap-us 2000 --fills fills.csv > nvda.csv
convert_flow bitstamp orders.csv trades.csv --speed 100 > btc.csv
lotus bench --script nvda.csv --nodes 3 --set order_deadline=1s --dir kept
lotus journal export --dir kept --kind trades
```

The deadline was raised because the machine was busy and a refusal would change the book.

| Script | Requests | Accepted | Rejected | Refused | Violations |
|---|---|---|---|---|---|
| NVDA, rows at least 2 ms apart | 9,670 | 9,654 | 16 | 0 | 0 |
| NVDA, without `--min-gap-us` | 9,670 | 9,655 | 15 | 0 | 0 |
| BTC/USD | 313,475 | 303,371 | 10,104 | 0 | 0 |

In all three runs the exported commands, replayed through a separate price-time book in Python, gave
exactly the exported trades.

## NVDA: 662 of 782 fills are identical

The recording has no incoming orders, so each recorded fill becomes an IOC order. With rows 2 ms apart the
venue made 837 trades of 146,873 shares, against 782 of 145,804 recorded.

| What the IOC order of a recorded fill did | Count |
|---|---|
| same resting order, price and quantity | 662 (84.7%) |
| same price and quantity, against other or several resting orders | 91 |
| traded at another price | 27 |
| same price, another quantity | 2 |
| did not trade | 0 |

Another 17 trades, of 1,375 shares, were recorded adds that crossed an order which was still in this book.
The causes were counted by following the recording's own book:

1. **The recorded exchange was not strictly price-time.** In 744 fills the recorded maker was first in the
   queue at the best price. In 36 it was behind another order, and in 2 at a worse price. Each exception fills
   a different order here, which shifts later fills at that level and leaves orders behind that the recording
   has removed. That is how 38 exceptions become about 90 differences.
2. **28 fills printed at a price other than the resting order's displayed one.** The first is a sell order
   shown at 11.45 and filled at 11.44. This venue always trades at the resting price.
3. **48 trade rows remove nothing from the visible book** and are skipped: 33 name an order that was never
   added, and one is 65,085 shares just after 09:30, presumably the opening auction.

The first converter priced each IOC order at the trade's price. Then 28 of them found nothing to trade with
and only 641 fills were identical. Pricing them at the resting order's price gave the figures above.

Without a minimum gap only 646 fills were identical. Cancels are served ahead of queued orders, and the
recording has many rows in one millisecond, so 1,656 requests overtook an earlier row, against 38 with the gap.
With the gap the trades equal those of the Python book on the script in file order.

## BTC/USD: a load test, not a comparison

The venue made 10,337 trades against 284 recorded. The recording has no time in force, and 10,783 orders that
cross the book are created and deleted in the same millisecond without trading, as rejected post-only orders
would be. As day orders they trade, and their cancels account for the rejections. When orders that are deleted
in the very next row without a recorded trade are dropped, the Python book makes 287 trades, of which 280 are
identical to recorded ones. The converter keeps those orders, since they are 102,585 of the 156,889 and
exercise cancels that follow their order at once.
