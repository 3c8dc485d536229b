# The retention boundary is logged

## Problem

Each node applied its own `retained_days`, and nothing recorded what the venue had given up. Every reader therefore inferred it. A gap counted as expired if one peer had removed it and a chosen set of others lacked it.
A leader waited 4 s for a silent replica and 30 s for a slow one before it declared reports expired, and the client library waited 4 s too. A full disk guessed from a peer's start that a period had closed.
About 85 fixed bugs were in that code, and three were open: [one](bugs/silent_replica_expires_retained_reports.md), [two](bugs/raised_retention_blocks_dead_node_removal.md), [three](bugs/backfilled_day_is_not_archived.md).

## Design

[Storage](../docs/internals/storage.md#retention) describes it. Deleted are the expired and unconfirmed gaps with their required, empty and inconclusive sources, the announcements and timeouts of replays, the client's search, and the open periods of full disks.

| Question | Options | Choice |
|---|---|---|
| How does the leader learn of verified copies? | A command for each replica, or periodic reports | Reports. A lost one only delays the boundary, and standbys cannot propose |
| How many copies? | One, two or all | Two. One archive directory can be lost, and waiting for all lets one dead node fill the disks |
| Is a peer's start a boundary, as in the control group? | Yes, or only the logged one | Only the logged one. After an upgrade, a replica with one damaged file would otherwise adopt a shorter retention and delete the only copy of earlier days |
| What about a replica that removed more before the upgrade? | Serve `Unavailable` for those days, or fetch them again | It fetches them. One copy is not the longest retention in any useful sense |
| Where is the longest retention computed? | In each partition from reports, or once in the control group | Once. The first would remain as a second mechanism, and a move to other nodes would change its result |
| Where does a full disk start its history? | At the boundary, or at its own newest snapshot before that | Its snapshot. The boundary lies beyond its log, and it has no space to fetch the snapshot there |

The manifest of an archived copy also lists its files, because a missing `amendments` file silently changed the numbers of its reports. The list has no second checksum of their contents, which would need another pass over the day. It was first a file of its own, whose loss then went unnoticed.

## Limits of the plan

- `Expired` was to mean only "before the boundary". It also covers output before a range that every replica has answered that it lacks. That is a recorded fact too, and a session cannot trade until its replay ends.
- A node that is dead during the upgrade may retain more than the others. Replays of what those have removed wait [until an operator resumes without it](bugs/silent_replica_blocks_replay.md), and `lotus status` names the node and the command that expires the days.
- The setting is now a write to the control group and the log, which full disks refuse. `admin set retained_days` therefore releases their reserves, as `cut-journal` does.

## Only one zone has an archive directory

A loss of retained days was suspected if nodes are drained then. By the old code, a retiring replica was deleted once the voters had the entries, whether or not it had archived them, and a replacement that
discarded days removed them without a copy. That needs a replacement without an archive directory, and was not reproduced on the old binaries. Now no day expires with fewer than two copies, wherever the replicas move:
`keeps_a_day_that_only_one_zone_archives_through_the_drain_of_every_replica`.

## Check

60,000 group seeds pass, of which three eighths remove entries without a boundary. 30% of the cluster seeds retain 0 or 1 days. Their first 5,200 runs showed two gaps of the simulator:
its subscriber took a correct `Expired` for a violation, and the faults of the data disk also hit the archive directory, which stands for other storage.
