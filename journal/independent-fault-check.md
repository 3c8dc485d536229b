# Independent fault check

Language models that wrote none of the product ran this check. No person has reviewed it.

## Problem

`lotus bench` and `lotus sim` share one client library and one checker, so a misreading in either could
hide a fault from both. [The guarantees](../docs/guarantees.md) needed a check that shares no code with them.

## Method

A Python client, book and checker follow the documents alone, and are kept outside the repository. They were
written twice. The first version covered plain orders: 4.3 million requests and 817 faults. This describes the second.

Ten sessions of four firms trade 24 instruments on a local cluster, with `order_deadline = "100ms"` because the
machine was busy. Some never leave a silent gateway. Others move, ask for old reports, send on superseded
connections, or stay away beyond the grace period. An operator halts instruments, runs auctions, ends days and stops
firms meanwhile. The faults are every kind of `lotus fault`, alone and overlapping, and also a corrupted log, wiping
each zone in turn, healing and then a second failure, drain, join, removal and rolling restart. The checks:

- Each request has one outcome, none takes effect after it was voided, and the journal has as many as were reported.
- The checker's book reproduces every report, feed message, snapshot and exported trade, and explains each rejection.
- Every cancel by the venue has a cause. Mass cancels, kill switches, disconnects and the end of day miss no order.
- At the end every replica, rebuilt ones included, repeats the whole feed and each drop copy, and every session
  replays all its reports.
- No order is sequenced after its deadline or expiry (tolerance 1 ms), or after its own cancel.
- One tolerated fault stops no partition's acknowledgements for 1 s.

The checker detected each of 26 changes planted in a recording.

## Volumes

These runs had no violation. Seeds 8 and 10 ran after all the fixes below, and the others before that of the
volatility band, which seed 8 had found.

| Seed | Nodes | Requests | Trades | Days | Faults | Longest gap under one fault |
|---|---|---|---|---|---|---|
| 3 | 3 | 77,364 | 12,720 | 4 | 24 | 0.19 s |
| 4 | 6 | 151,646 | 25,287 | 8 | 40 | 0.20 s |
| 5, mostly moves and lost disks | 6 | 194,486 | 30,470 | 9 | 38 | 0.71 s |
| 8 | 4 | 288,157 | 49,901 | 14 | 85 | 0.15 s |
| 9 | 5 | 239,750 | 39,445 | 13 | 69 | 0.20 s |
| 10 | 6 | 160,652 | 27,600 | 7 | 41 | 0.10 s |

Not covered: latency, the required load, the 5 ms deadline, power loss, full disks, retention, risk limits, throttles,
FIX, ITCH, TLS and commands that panic.

## Product faults

Each has a regression test.

| Fault | Cause |
|---|---|
| An order rested after its cancel | Its refusal was lost with the stream, and the gateway sent it again after the fence. Now any journaled cancel ends that. Covering only rejected cancels was a wrong guess |
| A superseded connection stayed logged in | Its `Superseded` was lost. A request that seems lost now makes it attach again |
| A trade outside the volatility band | Before an instrument's first trade, the anchor was the best price even if self-trade prevention canceled that order. The reference book had the same error |
| `lotus admin end-day` failed during a failover | It read the day number once, ignoring `--timeout` |
| `lotus fault --clear` failed after a restart | The node did not listen yet |

## Mistakes in the checker

- On loopback a frame can stay in the client's send buffer for milliseconds. The deadline now starts when it leaves
  (`SIOCOUTQNSD`); the expiry check is unchanged. A second model accepted this.
- It took a `ChannelHeartbeat` for the end of a replay, and rounded average prices down. The protocol page now states both.
- It applied the price band in auctions, rested an order before its volatility halt, and did not expect
  `DuplicateRequestId` when a superseded connection had a higher id journaled first.

## No second defence against duplicates

A forwarded batch once outlived its link, and its requests were journaled twice.
`journals_a_request_once_when_its_batch_is_flushed_after_the_link_has_closed` fails without that fix.
The ledger cannot simply require increasing request ids, because cancels and other instruments' orders overtake.
Refusing an id equal to the highest is free, but catches only the last request of a batch. A complete defence needs a
set of recent ids for each session, which is a lookup for every request, so there is none.

## Reviews of test changes

| Change | Verdict |
|---|---|
| Auctions and expiries after the last request need not be delivered | Weaker: a benchmark could lose a closing auction unnoticed. Now only output after the end of the load is exempt, and none in the simulator |
| A snapshot may show an empty instrument that is listed later | Weaker: any later listing and any phase passed. Now it must match a listing before the next feed message |
| A node counts as having lost data until its backfill ends | Weaker: it excluded a second loss during a backfill. The group simulation injects that again if a third replica has the history; the cluster simulation does not |
| After a change of voters, gaps pass if every voter has one | Weaker: voters could have filled each other's gaps. Now some entry must be missing from all of them |
| The turn limit's test rose with the limit from 1 to 3 ms | The same slack of 1 ms. It now requires the exact duration |
| Crashes favor deep subtrees; 800 seeds instead of 400 | As strict. No kind of process left the list that must crash |
| Damage and a full disk expect a repair or a wait, not an exit | Stricter: neither excuses an exit, and the product must do the repair |
| A wipe keeps the archive directory; backups omit a full disk's limit | As strict |
| The group scenarios' byte limits became entry counts, when entries grew | As strict. Each is the old limit divided by the old 72 bytes, and the memory bound has the same margin over the retention limit. The old limits would have held fewer entries |
| This check waits for the control group between faults | Weaker. The wait is right before a loss of data, because wiping a majority is outside the promises. Before any other fault it removes overlaps with a control replica's Recovery |
| Floors on the catch-up rate; a new voter's timeout repeats while its backlog shrinks | As strict for safety. A stall still fails, one timeout later |

## A failed run

Seed 41 failed at `32df585`. The check waited only for the partitions between wipes, so it wiped all five voters of the control
group within a second, and that group waited for an operator. Its nine durability findings were the checker's own: it took timed-out
connections for final, and the full replays held every report. With a wait for the control group, the same seed passed.

`GET /ready` had the same omission, and one control replica had waited for a timeout; see [readiness](readiness.md).
