# Operating a live market

A trial as a new operator found no way to halt the venue, list or trace an order without a backup, or free disk space
in a market that never ends its day.

## Halting everything

| Option | Result |
|---|---|
| `phase closed` | Exists and is atomic per partition, but uncrosses a closing auction and lasts for the scheduled day. |
| One `Halt` per instrument | No new state, but resuming all would also reopen an instrument that was halted for its own reason. |
| `HaltWithAll` per instrument, with a flag | Chosen. Any other change of phase clears the flag, so a halt by name wins in either order. |

## Freeing disk space within a day

Retention removes whole closed days, because the end of a day is a log index that all replicas agree on. Ending a day
and reopening at once would expire every day order. A logged `CutJournal` gives retention such an index and changes
nothing else. It is an operator's command and not a timer, because a cut counts against `retained_days` and makes the
day's trade file unavailable once a part is removed. The last part of a cut day is also named `-part-N`: under the
plain name, an export would look like the whole day.

## Orders and traces

An index from ids to log positions would cost every order. Both queries replay the log on the scan thread instead. A trace
needs two passes, since an order may get the searched id at its last replace. It keeps its replay between steps of 4 MiB,
so members' replays on that thread get their turn; restarting each page from a snapshot, as the trade file does, would
lose the chain of replaces. Orders that rest at the starting snapshot are numbered first. Without that, an untouched
good-till-cancel order would be reported as not existing.

## A member's own orders

A mass status is journaled, so that it is consistent with the reports around it. Its reports also reach version 1 clients,
through the session's replay and the firm's drop copy, so it cannot end with a new message. The last `OrderStatus` carries
the request id instead, and an empty list is the existing rejection `UnknownOrder`.

Allowances alone would not bound it: they are charged after a command is applied, and 4,096 requests fit in a window.
A mass cancel removes what it visits, but each listing would report every order again. The sequencer therefore admits one
unapplied listing per session and symbol.

## Breaking a trade

The ledger keeps no trades, and keeping a day of them would cost every trade memory and snapshot time. So the leader
replays the day in a job, and logs a command with what it found: both parties, the present state of their orders, which
FIX requires, and the prices without that trade. That may be stale when it is applied, so the command names the
instrument's last sequence number and does nothing after any later event. The break is itself an event, which makes a
repetition harmless without a set of broken trades. The job keeps its replay and catches up between attempts, so the gap
that it needs is one commit, not one replay. The cost is that a very busy instrument must be halted first.

Restoring the quantity to the orders was rejected: their owners have acted on the fill since. Version 1 cannot decode a
new report, and omitting it would leave a gap in the numbers, so it gets one that changes nothing. The history checker
models the break's events and prices, but takes the command's contents as given.

That placeholder left a version 1 member with a wrong position, and nobody knew. The options:

| Option | Result |
|---|---|
| An offsetting `Executed` | The position becomes right, but the trade never happened. Its order is unknown to the client, and a member who is also called reverses twice. |
| A `Logout` whose text names the trade | True, but programs do not read it, and a client that replays from 0 at each login could never stay connected. |
| Tell the operator who was not told | Chosen. |

The protocol version belongs to a connection, and a replay can deliver the report on any later day, so the command alone cannot know. It
names each party without a present FIX or version 2 connection, and a node logs every placeholder that it sends.

The export of trades listed a broken trade with a warning, although it replaces the trade file once a day is cut. It now omits
the trade, at the cost of a second replay.

## Certificate expiry

The node has no X.509 parser, only a verifier. It bisects the time at which verification starts to fail, with 33
verifications at its start, instead of adding a parser.
