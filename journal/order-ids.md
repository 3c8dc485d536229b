# An order keeps its id

## Problem

Every replace gave its order a new id, so a member that did not wait for the outcome had to cancel under an id that the order might never get. The gateway therefore
linked the new id of each failed replace to the old one. It bounded the links by eviction, and covered the eviction with a Bloom filter, two exact sets and "incomplete" marks.
Three bugs came from that: [one](bugs/refused_replace_hides_order.md), [two](bugs/failed_order_hides_forgotten_replace.md) and [three](bugs/long_replace_chain_refuses_cancel.md).

Every session paid for it. A busy session nearly always has an unanswered replace, so its gateway decoded and encoded each report instead of copying it, and searched two
B-trees for it. Each replica also wrote 48 bytes of history for every report of every session.

## Decision

1. **A native replace may keep the id**, and does by default. It needs no link.
2. **A link is removed only on proof**: its order has ended or changed its id, the replaced id was rejected as unknown and stands for nothing, or a cancel through it has a report.
3. **A full table refuses only what it cannot answer.** It has 12,000 failed replaces. A replace that finds it full gets no link, and every later cancel that finds nothing is refused.
4. **The ledger keeps a session's reports only from its first change of an id.** The others cost one bit test.

## Options

| Option | Result |
|---|---|
| A cancel waits in the gateway for the outcome of the replace that it names, so that the log has no chains | The plan, and not built. No order may pass an earlier cancel, so each pair of a replace and a cancel takes one commit. Release 0.2.0 waited, and [hundreds of 600 pipelined pairs expired](bugs/pipelined_cancels_serialize_session.md) |
| Resolve aliases transitively in the gateway, so that a cancel carries one id | Wrong. With 1 and 2 live and the replaces 1 to 2 and 2 to 3 refused, a cancel of 3 means order 2. With only 1 live it means order 1, and the gateway sees the same messages. So a cancel carries every id of its run |
| The ledger refuses whenever the session has a later report, and keeps no history | A session that always has a request in flight could never use an alias |
| A second, smaller set of rules for new logs | Format 3 logs need the existing rules anyway, and those agree with a sequential model. `Links` stays the one copy, and the gateway's bookkeeping has left the ledger |
| A table of 16,384 | One cancel took 32,770 reductions in the gateway. 12,000 is about the memory of the earlier table |
| A full table refuses every replace that changes an id, and the session moves | Built, and removed. The libraries move without telling the program, and a new connection has no aliases, so a capacity turned a cancel's answer into `UnknownOrder`. The refusal was itself an unrecorded failure, so executing the replace loses nothing more |
| Translate a script's ids in `lotus bench` | A script could then not test a change of id. It is sent as written |

## Instructions per request

One node under `callgrind`, with four partitions and 100,000 requests of `--scenario throughput`, of which 8% are replaces. One run each. The figures are the scheduler
thread's own instructions in the code that handles requests. The journal, the runtime and libc are left out, because the start and idle time dominate them in such a run.
The two middle columns had 3% refusals, which add some failed replaces.

| Code | 0.2.0 | 0.3.0 | Now, `--change-order-ids` | Now |
|---|---|---|---|---|
| Links, and all B-trees | 105 | 1,479 | 1,003 | 202 |
| Decoding and encoding reports | 7 | 328 | 184 | 17 |
| The rest of the gateway | 1,454 | 2,005 | 1,843 | 1,606 |
| The rest of the ledger | 1,357 | 1,510 | 1,505 | 1,426 |
| Book and partition | 1,225 | 1,209 | 1,252 | 1,235 |
| **Sum** | **4,148** | **6,531** | **5,787** | **4,486** |

The new table gains about 740 by itself, though that depends on how long replaces stay unanswered in a run. Keeping the id gains another 1,300, of which the ledger's history is 180 on
each replica. A session that changes ids pays about 100 more for that history than in 0.3.0, to look up its last entry.

Of the 340 that remain above 0.2.0, about 90 are a timer of the trading day, which does not grow with the load. The rest is spread thinly: 72 in `apply_request`, 71 in `complete_request` and 31 in `append_request`.

## A filter of the links' ids

A busy session that changes ids nearly always has a link, so each of its reports was decoded and each cancel searched two B-trees. A Bloom filter of 1,024 bits now has the ids that
the links name, and other reports are copied. In the load of the [instruction budget](instruction-budget.md), that alone took a request from 23,830 instructions to 22,448.
A FIX connection keeps up to 4,096 exhausted links, which can fill the filter. It then gains nothing.

## Traps

- A replace that keeps the id can fill its order as the taker. The rules ignored a taker's fill, because its id had always been created in the same command. With 1 and 2 live, a
  failed replace from 1 to 2 and such a fill of 2, a cancel of 2 would remove 1. `Replaced` under the same id now ends the links to that id, but not the links from it.
- A report that ends id 1 does not always end a refused replace of 1: an earlier, unanswered request may enter that id again. A link is removed only if every earlier request has its outcome.
- An unrecorded failure can override a recorded one: 1 to 2 fails, the table fills, 7 to 2 is refused, and a cancel of 2 must not remove 1. Such a refusal leaves an empty link.
- Removing all of an order's links at its end took 16,409 reductions. Each report or outcome now removes 8.

## Costs

- A refusal proves nothing, so a refused replace of an id that no order has stays until a cancel names it. A member that keeps pipelining changes of id into a throttle fills its table.
  Its cancels of orders that have ended then get `Overloaded` in place of `UnknownOrder`, until it chooses to log in again.
- If a session's first change of an id in a partition is refused while reports are under way, the ledger lacks them, and refuses one cancel.
- A cancel behind a run of 12,000 failures still walks all of them in one activation.
