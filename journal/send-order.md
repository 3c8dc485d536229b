# The order and the pacing of a node's sends

## Problem

A request waits for six iterations, and over half of a busy scheduler's samples are in the kernel's TCP path. Three guesses followed:
standbys apply before the turn's output leaves, the 200 µs gathering delays both replication hops, and voters are not served first.

## Variants

Commit `ca56bf1` has a switch for each. These are all runs, in ms; steal time was at most 0.3%, except 2.5% in one marked run. `open` has 15,000
sessions, and `hot` 1 million requests/s on six nodes for 2 s.

| Variant | `open` peak, p50 | p99 | `hot`, thousands refused |
|---|---|---|---|
| Standbys apply before the sends | 2.89, 2.97, 2.76 | 4.45, 4.40, 4.27 | 13, 0, 32 |
| Standbys apply after the sends | 2.93, 2.94, 2.69 | 8.15, 7.26, 4.24 | 27, 180, 148 |
| That, and no gathering between voters | 2.76, 2.59, 2.80 | 4.53, 4.01, 4.34 | 78, 0, 113 |
| That, and no gathering at all | 2.85, 2.80, 2.75 | 4.33, 4.09, 4.08 | 0, 107, 179 |
| After the sends; voters first, gathered for 50 µs | 2.88, 2.83, 2.81 | 4.41, 4.32, 4.24 | 76, 339, 331 |
| After the sends; class budgets of 0.3 ms | 2.97, 3.23 (steal), 2.59 | 5.00, 6.77, 3.99 | 82, 47, 53 |

## Decisions

- **Deferred applying was removed** (`d410d8d`, `ce1e95d`). It gained nothing: the work is only moved before the next poll.
- **Gathering was removed, and that was wrong.** `hot` at 1 million/s was beyond every variant's limit, so it hid the cost. At 800,000/s the
  p99 was 7.42, 6.63 and 5.20 without gathering (`9edf61a`), against 3.89, 3.66 and 5.02 for `c7d5adb`. On a second host, over 1% was refused in
  all three runs without it, and the p99 was 4.53, 4.15 and 7.64 with it. It is restored.

## Other loads, measured only on `9edf61a`

The runs last 2 to 4 s and alternate with `c7d5adb`. Steal time is in parentheses where it exceeded 1%.

| Load | p99, ms | `c7d5adb` |
|---|---|---|
| `written`; the floor has 0.97, 1.01, 0.91 | 3.29, 2.98, 2.71 | 2.81, 2.95, miss |
| 3 nodes, 500,000/s | 5.92, 4.91, 6.21 | 7.47, 6.12, 6.09 |
| 9 nodes, 1.5 million/s | 5.57, 5.53, 4.58 | 6.66, 6.10, 5.47 |
| The peak with a zone down | 7.14, 5.75, 5.11 | |
| A front-loaded peak | 9.44, 7.24, 7.61 | |
| Beside failing fill-or-kill orders | 3.24, 3.49, 3.27 | |
| Beside 1 million unknown cancels a second | 4.76, 3.42, 4.55 | |
| 350 subscribers | 5.12, 3.23, 4.71; their feed 14.3, 26.2, 8.54 | |
| 350 snapshots at once | 7.29, 3.72, 5.68 | |
| Outage with 10 ms of delay on a node | 122 (4.7%), 27, 1,080 (5.5%) | 651, 662, 686 |

Single runs on another host: the 350 snapshots took 2.0 s. A drain and a rolling restart missed 1.0% and 1.5% of their requests, and 10% and 7% of
the worst second. 60,000 logins took 0.7 s. A restart with 15,000 clients and 120 partitions took 3.2 s. With 1.6 to 6.5% of steal time, most runs of `ca56bf1`
had 4 to 17 leader changes without a fault, and one with 3,500 subscribers had an unexplained activation of 234 ms.

## Where the time goes

At 900,000 requests/s on three nodes, 36% of a scheduler's samples are in the kernel, and about a quarter in the book and the ledger. No function has 6%.
The order path is therefore only a little faster than before: it was tuned in several places, but the fixed log record, the frame per peer, compact
events, a gateway thread and datagrams are not built.
