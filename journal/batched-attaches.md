# Attaching everywhere, in batches

## Problem

The [usage register](partition-usage.md) saved attaches only after a clean logout. After a failure, which is when logins
come all at once, every session still cost a command, a 64-byte record and a reply in every partition, at 16,000 per
second and gateway. A restart of all nodes with 15,000 clients and 120 partitions took 40 s until all were attached. The
register could also refuse a kill switch, and a session that missed one fill could not cancel until its replay was served.

## Decision

Make the attach cheap, and delete the register, its home partitions and the provisional epochs.

- The gateway numbers its logins, and each partition has a cursor into them. A batch is a range of numbers. My first
  sketch had a queue of sessions per partition; that costs each login an insertion per partition, grows while a
  partition is down, and needs the sent batches to be remembered. A cursor needs none of it, and resetting it to 0
  attaches everybody again after a fence that could not resend the missed reports.
- A batch does not leave out the logins that have attached on their own. A repetition changes nothing, and leaving them
  out would need a visit to each session's process.
- One unanswered batch of 64 per partition bounds the work of a reply, also after a stall.
- A session without a request has 32 bytes in a partition, and belongs to no firm's list there. A firm's revocation
  therefore cannot visit it. The entry stores the firm's count of revocations instead, which the first request compares.

## What a request carries

| Option | Why not |
|---|---|
| The partition's count of attaches, 1 byte | known only from the reply, so a second commit |
| The gateway's id and a 16-bit login counter | a long-lived connection collides with its successor once in 65,536 |
| **The login's random token, 8 bytes** | chosen; a logged request grows by 7 bytes |

Requests now precede the reply in partitions with a history too, so the gateway cannot check their ids first. The ledger
stores the highest id and the report number as of the attach. Without that, a repeated attach would report the
connection's own request as an earlier one, and the client would get `Invalid` for a live order. The two numbers are in
a table of their own, because the record fills its cache line. Only a request that is not the session's highest reads it.

After a complete fence, requests behind an unanswered attach are sent again at once, unless any report of the session
has arrived. That clause has a planted bug.

## Cancels during a replay

A cancel passes a gap in the reports, and its own report is delivered in order, after `ReplayComplete`. While the gap
lasts, its outcome is unknown to the gateway, so it is not resent, not declared void and no reason to fence. Held orders in
its instruments are refused first. That is more than it selects, but needs no copy of the rules for sides and replace chains.

## Refused logins

A login with an invalid report number was refused by one partition after the others had given it the session. Checking
the number in the attach keeps its pipelined orders out of that partition, but not the login out of the others. The gateway
now asks the leaders first. A leader confirms from memory, so a valid login pays one round trip and no commit. It refuses
only through its log: a deposed leader lacks the latest reports, and clients treat this refusal as final.

## The last request id

Refusing high ids would break programs that follow the released protocol. Exempting cancels from the check would not
help the libraries, which stop once `highest_request_id` leaves them no id. So the next login starts again from 0, at the
price that a resent request of that session is no longer recognized.

## What failed

A FIX `ResendRequest` can open a gap before the attach is answered. The first version asked for that replay at once. Its answer
needs no commit, so it overtook the attach's, was ignored, and was never asked for again. Only the test with QuickFIX found that;
the simulated FIX member never asks for confirmed reports.
