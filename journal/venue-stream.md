# The venue's stream polls the admin API

## Problem

Clearing and surveillance need every trade of the venue. A drop copy has one firm, so that took 350 trading logins, each of which could also enter orders.

## Options

Only the second was built.

1. **A venue-wide channel on the feed port.** It has the lowest delay, but needs a new kind of login in the reference data, a message in the member schema, and every report in the queue to the feed thread.
2. **Pages of the admin API, polled every 100 ms.** The trade file already reads such pages, with failover and from the archive. [Recorded output](recorded-history.md) makes a poll cost in proportion to its answer, and the order path does not change.

## The cursor

A report's position within its partition is the same on every replica, but a restore or a forced recovery can give a position to another report. The cursor therefore has the cluster and the generation.
When those change, the reader asks for its last printed report again. If that is the same, so is everything before it, and the reader continues from there. It cannot continue from the last position that it had examined,
because the new history may have trades before that.

The day's totals are summed by the reader and kept in the cursor. The ledger has none for a partition.
