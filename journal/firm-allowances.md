# Each firm pays for the work that it causes

## Problem

Request rates count requests, but a request's cost varies by a factor of a million. Measured on the first release, with one
session inside every default limit: a sweep of 100,000 icebergs caused 10 million trades; a loop of cancels for unknown
orders journaled 1 million commands a second until the disks were full, reserve included; and a restart after a minute of
expensive commands took 13 to 26 s, because snapshots were due by bytes alone.

## Where the accounts live

- **In the ledger.** Exact and durable, but every constant becomes part of the log's rules, and a rejection at apply time
  has already been journaled, which is the cost to avoid.
- **On the leader alone.** A long command is what causes failovers, and each would forgive the debt.
- **In every replica's memory, derived from the output.** Chosen. The ordinary path gains one match on the report's kind and
  one comparison of times. A standby that applies a backlog would see a minute's work in a second, so charges are dated by
  the log's timestamp. The accounts themselves use the monotonic clock: in log time, a wall clock that steps back would
  stop the refill.

Only the third was built.

## Prices

Charging every event would need a rate above 2 million a second to admit ordinary heavy traffic, and at that rate a
mass cancel of 1 million orders could be repeated twice a second. So the first 32 events of a request are free and the rest
are expensive. At a cost of 0.3 µs, 50,000 events a second take 1.5% of a partition's time. The burst of 100,000 is one
session's default `max_open_orders`. Refreshes have no free part, because they alone are not paid for by entering an order.

## No-op cancels

A plain bucket per firm would let one broken session disable the firm's cancels. A bucket per session multiplies the
allowance by 170 sessions. So beyond the firm's bucket, the leader looks at each request. Each of these first ideas failed on paper:

| Idea | Counterexample |
|---|---|
| Pass a cancel whose order is in the applied book | 13% of real cancels follow their order within 5 ms, many before it is applied; and thousands of copies for one live order pass within one commit |
| Pass all cancels while the session has an order in flight | one order per millisecond keeps that true |
| Pass a kill switch that is not engaged in the applied state | it misses a release that is sequenced but not applied |
| Refuse a firm's repeated mass cancel, whoever sent the first | the first may have been voided by a fence |

The filter therefore runs in log order, keys repetitions by connection and gateway epoch, and gives each order a credit.

## Snapshots

A new cost counter in the ledger would have to stay zero for logs of format 1. The count of reports is already there, never
jumps at a restore as the feed number does, and bounds the events. A due snapshot also waited for 512 KiB of log to be
archived, which a few expensive commands never produce, so it now asks for that.

## Results

`lotus bench --scenario steady --nodes 3 --sessions 200 --rate 5000 --heavy-member KIND`, one run each, on a host too busy for
latencies to mean anything, with `order_deadline` and `failure_timeout` at 500 ms:

| Kind | Result |
|---|---|
| `unknown-cancel`, 5 million requests in 5 s | 21,625 journaled |
| `kill-switch`, the same | 16,454 journaled |
| `iceberg-sweep` | three restarts of the cluster afterwards took 0.4, 0.9 and 1.0 s |

## What remains

One command still runs to its end. The accounts of events later [moved into the ledger](pipelined-sweeps.md), so that a debt also stops
the commands behind it. The constants come from the arithmetic above, not from a search.
