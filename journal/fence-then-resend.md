# Resolving requests that are in doubt

## Problem

When a leader or link fails, the gateway cannot know whether the requests in flight are in the next leader's
log, and it may have missed reports for any of its sessions.

## Options

1. **Attach every session again.** One mechanism for logins and failovers, but a failover of one node's four
   partitions would log 240,000 attaches, and that of a zone 1.3 million, just when the cluster is weakest.
2. **One fence per gateway and partition, and the leader resends what the gateway missed.** The ledger numbers
   each gateway's reports, so the new leader finds them in its ring.

## Decision

Option 2, with option 1 as the fallback when the ring no longer reaches back. A first sketch used the
partition-wide report position as the gateway's cursor. That fails for an idle gateway: its cursor is old,
the ring cannot prove that nothing was missed, and every failover would fall back. Hence per-gateway numbers.

A void request is sent again if its deadline allows, instead of being refused, so that a planned hand-over
need not cost a refusal. That opens one reordering: order 1 is refused, the refusal is lost with the stream,
order 2 is applied, and order 1 is sent again. A void request is therefore refused if a later order of its
session has been answered in that partition, and so is an order or replace if a later cancel has
([found by review](independent-fault-check.md)).

A cancel that follows a replace has the same race one level down: the replace may be refused while the cancel
is already on its way with the new id. Holding such cancels until the replace's outcome would add a round trip
to them. Instead the cancel carries the order's earlier ids, and the ledger removes the first live one.

## Requests that follow the fence

An order that arrived during an election waited for the candidate's vote, the other vote, the first entry and the fence. The votes
now overlap, and the order shares the fence's commit, so two syncs remain. A request in doubt still waits for the fence's answer.

The leader stamps such an order with the applied epoch plus one. That can be too low, which voids it, but never too high. One
hazard remained on paper: the fence is dropped with its batch while the order waits in a mailbox, and the gateway's next fence starts
exactly that epoch. So the sequencer drops what was queued before it last stopped.

Only the first fence of a term carries requests. A leader that is handing over also gets a fence, and requests behind that one
would be in doubt at its successor.
