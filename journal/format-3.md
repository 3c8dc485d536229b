# Format 3, and an upgrade that stops the cluster

## Problem

Reports and feed messages are recomputed from the log, so each of a dozen corrected rules would have rewritten history.
Other corrections change the messages between nodes.

## Rules

`StartFormat3` marks where the rules change, as `StartFormat2` does (`format-2.md`). The books' flag is in their shared pool
and the ledger restores it, so a book's encoding is unchanged, and the command visits no book. The frozen layout of
format 2 copies only the types that gained fields.

## Peers

| Option | Judgment |
|---|---|
| Versions 2 and 3, with a rolling upgrade | Every corrected message needs its defective encoding too, and the mixed cluster its own proof |
| Version 3 only | Chosen. The upgrade stops the cluster once |

The usual upgrade, `rolling-restart`, would then take one node out for good. A running node executes the installed binary with
`--check` first, so the new binary refuses there: the manifest has an earlier format, and the directory is locked.

## A node that is upgraded alone

Opening a directory replaces its manifest, which the previous release then refuses.

| Option | Judgment |
|---|---|
| Write format 2 until the layout's version rises | Every writer needs both encodings |
| Refuse to start if a peer answers with version 2 | Misses peers that are stopped or cut off |
| Run only the transport until most members have connected | Chosen. Nothing is written before |

So a cluster that has lost its majority must be recovered with the previous release before the upgrade. With three nodes of 0.2.0,
`rolling-restart` was refused before any stop; a node that was started alone left every file unchanged, and rejoined under 0.2.0.

## The history fixture

`crates/lotus/tests/histories/format-2.tar.gz` is a stopped cluster of 0.2.0, with what that binary printed for its feed,
ITCH, drop copies and exports. Its secrets protect nothing. Its log has a duplicate and a natively replaced FIX order, a status
request by a replace's name, a break followed by a trade outside the old anchor, a market purchase that cancels own offers, fill-or-kill
orders behind a long queue, request ids among the last 2^32, an order that survived a disconnect, cancels in flight during
three ends of day, a listing in a closed market, an uncross off the tick, one that cancels offers, halts and resumes, an extended
close across an outage, a restore with a later listing, and two forced recoveries.
