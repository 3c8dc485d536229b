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

A node that was not reachable for the command adopts the list from a peer. It first did so in the background, which
[could stop a partition](bugs/recovery_term_precedes_its_id.md).

## Positions

| Option | Verdict |
|---|---|
| Random numbers in place of the clock | They must increase and stay below 2^53. With room for 200 recoveries, a lost history of 10^9 numbers is hit once in 35,000 times |
| The recovery's id from the node list | A restored directory can be started twice, which gives two histories one id |
| **An id that the leader draws for each generation** | Chosen. Whatever raises the fork count gets one, including a later promotion of a standby site |

The logged attach cannot gain a field. So the gateway learns the ids with each fence, and turns a position with a wrong id into a number that no
stream has. The log still makes the refusal, and a gateway that follows a deposed leader cannot refuse a valid position.

A position without an id was first [checked by its number](bugs/position_without_id_resumes_elsewhere.md), and a FIX checkpoint first kept
[only the latest id](bugs/second_recovery_hides_fix_reports.md). Both were wrong.

Base 36 gives 42 million first names instead of 80,000. They start with a letter, so decimal names keep their meaning. The delay of up to 1 s, which kept the names of
consecutive restores apart, is deleted.

## Unconfirmed requests

| Option | Verdict |
|---|---|
| List them before the override, and send the choice with it | The range is computed later, by whichever replica wins. A restart in between enlarges it, and `discard` would drop requests that the file lacks |
| **The new leader lists them, and waits** | Chosen. The choice names its term, so it covers exactly the listed requests. Replication does not change, and a restore takes the same path |

The price is that a run without `--accept-data-loss` cannot show them. The choice is not stored: if the leader fails before the generation commits, the next one asks again.
Status requests and probes are not listed, so that they never make an operator choose.
