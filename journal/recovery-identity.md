# Giving each recovery an identity

## Problem

Three open bugs had one cause: nothing recorded *which* recovery a node, a position or a session name belonged to. The clock stood in for it.

- Two forced recoveries from one old disk were ranked by their clock readings. If the clocks had gone back, a node from the first undid the second's revocations.
- Two generations could get the same numbers, and two ITCH sessions the same name.
- Whether a survivor's last requests had been refused was guessed: they were kept.

Each record ended with "no fix exists", and was right for designs whose output depends only on the surviving disk and the clock. A random id
is a further input, and the operator is another.

## Nodes

| Option | Verdict |
|---|---|
| A new cluster id for each forced recovery | Every missing node must be emptied and reconfigured, also those with intact replicas of other partitions |
| The list as a control record | The control group is often the group that is being forced, and its gossip is what spreads the wrong records |
| The list in the hello | A hello has 256 bytes, and is checked once. A node with an empty list would bridge two histories |
| **The list in a frame of its own, first on a connection and whenever it grows** | Chosen. A cluster without recoveries sends nothing |

A list of ids alone is not enough. With `[A]` and `[A, B]` the nodes connect, but B's terms came from the clock and from whichever of A's terms had been
gossiped. So each element also has the time that selects its terms, at least 16 s after its predecessor's.

Closing the links was not enough either: commands ask every admin port and use the highest version, so a backup would have taken the excluded
node's logins. A node that is isolated and has met a conflicting list refuses those two queries.

A node that was not reachable for the command stores an adopted list in the background, before the control records but not before log entries. A crash
within that write, followed by a second recovery from older disks with an earlier clock, can stop a partition; it cannot undo a record.

## Unconfirmed requests

| Option | Verdict |
|---|---|
| List them before the override, and send the choice with it | The range is computed later, by whichever replica wins. A restart in between enlarges it, and `discard` would drop requests that the file lacks |
| **The new leader lists them, and waits** | Chosen. The choice names its term, so it covers exactly the listed requests. Replication does not change, and a restore takes the same path |

The price is that a run without `--accept-data-loss` cannot show them. The choice is not stored: if the leader fails before the generation commits, the next one asks again.
Status requests and probes are not listed, so that they never make an operator choose.
