# Refused FIX messages, finished orders and ExecID

The alternatives below were rejected by reasoning, not built.

## A refused Logon

The read of the checkpoint register is also its fence. A `Logon` whose numbers were then found wrong had
already logged out the live connection, used an outbound number and counted as presence.

- **A conditional fence** would make the ledger decode FIX checkpoints, and could still succeed in one copy.
- **An unlogged read** could overtake the last write of a connection that has just logged out.
- **A logged read that fences nobody** was chosen. A logon takes three commits instead of two.

The live connection can store a checkpoint between that read and the fence. The `Logon` is then accepted
anyway, as it would have been a moment earlier, so that nothing is refused after it has had an effect.

## Malformed messages

Every decoder error counted as garbled, so `354=4|355=café` was ignored, requested again and resent unchanged.
So were a field without a tag and an empty `MsgType`. An oversized message ended the connection, and was resent
on the next one. Only a wrong length or checksum can be cured by a resend, so everything else is now rejected.

## Finished orders

Books forget an order when it ends, and a late cancel was answered with 39=8 and nothing executed.

- **A cache in the gateway** is lost at a failover, which is when members ask for status.
- **A replay of the log** would let one request cause seconds of work.
- **A ring for each session in the ledger** was chosen. One ring for the whole partition would bound memory
  better, but a busy session would empty it for the others, and no number could be promised.

An entry has 56 bytes, so 128 take 7 KiB for each FIX session and replica in which it has ended that many
orders: 86 MB for 1,000 such sessions on a node with 12 replicas, and 5 GB for 60,000. Native sessions have no ring.
That was too much, so a partition now keeps 262,144 entries, and beyond that its sessions lose one each in turn: at most 360 MB for
12 replicas. Packing an entry would have saved about half, and a smaller ring would have hurt the few busy sessions.

FIX 4.4 has no `OrdStatus` for "unknown", and prescribes 39=8, which an application books as a rejected order.
Once a ring is incomplete, an unknown id therefore gets a `BusinessMessageReject`, which has no status. The same
false 39=8 was sent for the earlier name of a replaced order, and for a live order from the native protocol.

## ExecID

Report numbers count within a session, so the id gains the session. The first plan also added the log timestamp,
to separate the histories before and after a restore. Report numbers that jump at a restore made that needless.

A report that was unconfirmed at the upgrade is sent again afterwards. Under a new id the member would book the
fill twice, so the reports of format 1 commands keep their ids.
