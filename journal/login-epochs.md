# The client chooses the login epoch

## Problem

A session may log in at any gateway, and its previous connection must stop having any effect in every
partition. A gateway that was paused with an old connection must not be able to take the session back.

## Options

1. **Compare-and-set on the previous epoch** (the starting design). The gateway does not know the previous
   epoch, so every login after the first costs a failed attach, then a proof that the client is still
   connected, then a second attach: two commits and a client round trip for each of 64 partitions. The proof
   needs a challenge message in the protocol, and every client would have to implement it.
2. **The gateway's clock as the epoch.** One commit. Counterexample: a client connects to a gateway that is
   paused, gives up and logs in elsewhere; the first gateway wakes, accepts the stale connection, stamps it
   with a later time and displaces the live one.
3. **A number that the client raises at each login.** One commit, no challenge. Only the client knows which
   of its connections is the newest, and a stale connection carries a lower number whenever it is read.

This was decided by reasoning; option 1 was not built.

## Decision

Option 3. The client library uses Unix microseconds, raised above its previous value. Details that the first
sketch lacked:

- Two connections can present the same number, so the gateway adds a random token. Repeating an attach with
  the same token is harmless, which a gateway needs after a fence; another token loses.
- A client that lost its state and whose clock went back is told the winning epoch and retries above it.
- An epoch more than a day ahead is refused, so that a client cannot lock its session out for good.
- The 64-bit epoch is only in the attach. Requests carried a per-partition attach counter of one byte, and
  [now carry the token](batched-attaches.md).
