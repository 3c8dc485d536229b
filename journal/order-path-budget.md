# The order path against its budget

## Problem

A request has a budget of 1,250 ns outside the kernel. It was encoded by the gateway, decoded and encoded again by the leader, and
unpacked from ten variable-length fields by each replica ([gateway-path.md](gateway-path.md)).

## The benchmark was wrong twice

- It used the fault workload, which cancels mostly dead orders, and only 65% of the requests reached a book. It has its own order
  flow now, and fails below 99%.
- All 48 sessions were on 2 of the 16 gateways, apparently the first to be ready. I noticed because a gateway got 0.53 frames per
  report at a rate where reports rarely meet. Spreading them raised a gateway's simulated instruction misses from 40 to 152 per request.
  It now fails unless every gateway is used.

## Measured against budgeted time

Nanoseconds per request in `cargo bench -p lotus-sim --bench iteration`, from `perf record -e cpu-clock:u --call-graph dwarf`. Each cell
has three runs. The old and the new binary ran at the same time, on a host with a load average of 70, so only their ratio carries over. All
nodes and clients share one core's caches, which makes `open` colder than a real node. Before is `a39dc0b`, and after is `746a1ad`.

| Step | Budget | `micro` before | after | `burst` before | after | `open` before | after |
|---|---|---|---|---|---|---|---|
| Gateway in | 150 | 288, 420, 282 | 235, 292, 282 | 426, 537, 749 | 307, 506, 374 | 852, 943, 825 | 513, 727, 613 |
| Leader intake | 50 | 260, 305, 210 | 62, 135, 90 | 259, 273, 384 | 103, 133, 109 | 768, 937, 850 | 472, 652, 513 |
| Replicate and journal, 3 replicas | 90 | | | 817, 866, 1,259 | 787, 1,136, 902 | | |
| Apply, 3 replicas | 750 | 1,640, 2,448, 1,568 | 1,288, 1,412, 1,238 | 1,515, 1,789, 2,047 | 1,080, 1,634, 1,188 | 3,877, 4,030, 3,635 | 2,360, 3,230, 2,880 |
| Report | 80 | 35, 70, 22 | 32, 52, 52 | 29, 41, 48 | 34, 53, 40 | 102, 93, 117 | 82, 93, 92 |
| Gateway out | 130 | 132, 158, 118 | 118, 138, 135 | 340, 403, 525 | 268, 430, 372 | 692, 642, 762 | 517, 740, 572 |

`micro` is one session's 2,000 requests at once. Replication's samples include the cluster's start and idle time, which swamp the two
loads with 16 nodes. No row includes the sending of a gathered frame, the links or the scheduler.

## Each change by itself

Instructions per request, then simulated first-level misses of code and data together, from `callgrind --cache-sim`. Each row adds to the one
above. The first row of changes has four, and each acts on its own column.

| `burst` | Gateway in | Intake | Decoding, 3 replicas | Report | Gateway out |
|---|---|---|---|---|---|
| Before | 1,245 / 14 | 856 / 10 | 629 / 10 | 304 / 4 | 611 / 14 |
| The gateway writes the record; the leader appends it; fixed layout; a report is encoded by reference | 1,233 / 15 | 239 / 8 | 522 / 8 | 218 / 3 | 609 / 14 |
| The gateway copies no request | 945 / 13 | 242 / 8 | 523 / 7 | 217 / 3 | 613 / 12 |
| Gateway prefetches; symbol cache | 968 / 12 | 240 / 7 | | 217 / 3 | 659 / 13 |

| `steady` | Gateway in | Intake | Decoding, 3 replicas | Report | Gateway out |
|---|---|---|---|---|---|
| Before | 1,657 / 204 | 1,487 / 199 | 1,274 / 58 | 313 / 22 | 748 / 96 |
| The first two rows above | 1,385 / 171 | 890 / 118 | 735 / 50 | 219 / 17 | 757 / 87 |
| Gateway prefetches; symbol cache | 1,420 / 171 | 883 / 121 | | 219 / 18 | 804 / 92 |

At `steady`, "gateway in" now includes the write to the link, which was a separate activation. The last row costs instructions and gains
time. In three concurrent pairs of `burst`, the symbol cache took intake from 187, 207 and 249 ns to 81, 119 and 128. The prefetches, with the
flat array of windows, took gateway in from 547, 635 and 710 to 337, 445 and 454, and gateway out from 477, 525 and 575 to 358, 401 and 401.
Checking only the oldest request took the timeout check at `open` from 148 instructions to 52.

## Decisions

- **The leader sets two fields of the record**, the instrument and the gateway epoch. Announcing dense indexes would only move the lookup to
  the gateway, whose table would hold every partition's symbols.
- **Ids have four bytes if all fit.** A cancel, order and replace take 28, 36 and 40 bytes, or 36, 44 and 52. I estimate 30 to 34 for the
  old packing of an order.
- **The leader still decodes a tail**, since a malformed record in the log would stop every replica. The fixed part has no invalid value.
- **Any restriction selects the decoding path for the whole partition:** a debt, a filtered firm, a recent mass cancel or a queue. The rules
  thus stay in one function.
- **The session directory stays a hash table**, at about 30 instructions per run of a session's reports. An index would have to pass through
  the ledger and its snapshots. A replace still changes two hash tables, and a cancel reads one while a replace is pending or has failed.

## Wrong guesses

- One `Rc` per window made the in-flight entry smaller, and was part of the row that saves 290 instructions. That row was *slower* than the
  old code: 547 to 710 ns in, against 464 to 500. I blame the additional dependent load, and reverted it, but did not time that alone.
- Settling the request in place saved no instructions on the way out.

## FIX

With every second session on FIX at the `steady` rate, a FIX request cost 37,400 instructions more than a native one, or 71% over all nodes. It now
costs 23,200 more, or 45%; the target is 20%. In the gateway it fell from 28,400 to 17,200. Splitting a message fell from 4,800 to 2,000: the
library's checksum is not vectorized under overflow checks. Writing a report fell from 9,200 to 4,800 without the library's encoder, and by
about 1,300 more with a larger timestamp cache and no scan of formatted values. The rest is spread over field parsing, the `postcard`
labels and the ledger's tree of labels.

## What remains

Only the report is about at its budget, and gateway out within a microburst. Most samples of the other steps are on dependent loads: router,
route, directory, session, attachment, queue and window on the way out; stream, sequencer and symbol at the leader. An entry also costs
235 instructions for its bounded timestamp, and has about one request at `steady`.
