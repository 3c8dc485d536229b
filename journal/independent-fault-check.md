# Independent fault check

A language model that wrote none of the product ran this check. No person has reviewed it.

## Problem

`lotus bench` and `lotus sim` share one client library and one checker, so a misreading in either could
hide a fault from both. [The guarantees](../docs/guarantees.md) needed a check that shares no code with them.

## Method

A Python client, price-time book and checker follow `docs/protocol.md` and `docs/rule-book.md`; their author had
also read the gateway. They are kept
outside the repository. Eight sessions trade 32 instruments on a `lotus up` cluster, with
`order_deadline = "50ms"` because the machine was busy. Some never leave a silent gateway, so that a lost
request stays visible. Others move at random, ask for old reports again, and keep sending on superseded
connections. A subscriber per channel moves between replicas and takes snapshots.

`lotus fault` applies every fault kind, alone or up to six overlapping, and to all nodes at once. Data is lost
in one zone at a time. The checks:

- Each request has exactly one outcome. The exported journal holds exactly the reported requests.
- The checker's book reproduces every report, feed message, snapshot and exported trade, field by field.
- Replays and replicas repeat identical messages, without a gap. `lotus journal verify` passes.
- No request is sequenced after its deadline or expiry (tolerance 1 ms), and no order after its own cancel.
- One kill, wipe, rollback, pause, cut or crash stops no busy partition for 1 s. Every replica recovers.

The checker detected each of nine changes planted in a recording. It also failed, with 14,570 violations, a
real run in which all three disks were replaced by older copies.

## Volumes

After the two fixes below, with no violation:

| Seed | Nodes | Requests | Trades | Feed messages | Faults | Longest gap under one fault |
|---|---|---|---|---|---|---|
| 20 | 3 | 942,658 | 69,701 | 751,475 | 208 | 0.27 s |
| 21 | 6 | 892,609 | 67,851 | 744,714 | 205 | 0.67 s |
| 22 | 3 | 1,214,361 | 86,243 | 945,078 | 158 | 0.18 s |
| 23 | 6 | 815,796 | 60,001 | 676,432 | 173 | 0.32 s |
| 30, only killing all nodes | 3 | 410,880 | 30,242 | 304,461 | 73 | |

Five hand-written `lotus bench --script` files had the expected report keys, counts and exports. They cover
reconnects, cancels of refused, filled and unacknowledged orders, replace chains, and market, IOC and FOK orders.

Not covered: latency, the required load, the 5 ms deadline, power loss, damaged files, slow consumers and
commands that panic.

## Product faults

Both came from reading the gateway. Random runs on real processes hit neither. Each has a simulator script in
`regressions.rs` that failed before its fix.

1. **An order rested after its cancel.** The leader refuses an order as overloaded, and the refusal is lost with
   the stream. The order's cancel is journaled and rejected with `UnknownOrder`. After the fence, the gateway
   sent the order again, because only later *orders* prevented that. The window is one `order_deadline`. The
   first fix covered only rejected cancels, on the guess that resending a replace after a successful cancel is
   harmless. The simulator then flagged that reordering, and now any journaled cancel ends the resending of orders.
2. **A superseded connection stayed logged in.** If its `Superseded` was lost with a stream, the ledger silently
   dropped its requests, and they made the gateway fence the partition again and again. A request that seems lost now
   makes the connection attach again, which repeats the notice. An idle connection still learns it only at its
   next request.

The documents omitted three limits: cancels follow failed replaces only within one connection, a held cancel
can be refused, and a node stops when a replay reads a damaged archive file.

## A mistake in the checker

Seeds 20 and 22 first failed with 15 and 8 late requests; those printed were up to 6 ms late. The checker
assumed that on loopback a frame has arrived when `send` returns. Reruns recorded `SIOCOUTQNSD`: all 18 late
requests had still been in the client's send buffer. That is network time, which only `expiry` covers. The deadline now
starts when the frame leaves that buffer; the expiry check and the tolerance are unchanged. Seed 21 passed under
the first rule. Two of those reruns also applied the 1 s limit to killing all nodes, which is not promised.

## Review of three simulator changes

| Change | Verdict |
|---|---|
| Backups omit a full disk's limit | As strict. The limit belongs to the fault, not to the data. |
| A floor on the catch-up chunk size | The checks are as strict. It excludes only chunks that move under 400 kB per job-second; the product's are fixed at 512 KiB. The underlying limit, one chunk at a time, is real and now documented. |
| Corruption stays latent and is scrubbed | The safety checks were as strict, the recovery check was not: the scrub restarted the node and deleted snapshots before recovery was required. Recovery is now required before and after it, and seeds 0 to 5999 pass. |

The last change still stands in for something that the product lacks. Nothing scrubs old archive files or removes
a corrupt snapshot, so a replica can count as healthy while part of its history is unreadable. The simulator does
not damage another zone during that time.

## Second review of the checker's correction

A second model reviewed the change under "A mistake in the checker" and accepts it: a venue cannot date bytes
that have not left the client, and the client's `expiry`, which covers them, is checked as before.
