# Five replicas

## Problem

With three replicas, one crash during another node's maintenance stopped 6 of 32 partitions. Consensus already handled five voters, in the control group.

## Where the count is stored

| Option | Verdict |
|---|---|
| A field of the layout | The layout's encoding has no version, and `admin set`, `write-files`, backup and restore would each need a special case |
| **A venue setting, which the control leader's planner reads** | Chosen. All those commands work unchanged, and a restored venue keeps its count |

The first layout is a function of the cluster file, and the setting in that file changes. So the count at creation is a key of its own, `initial_replicas`, which
the founding record protects. Always creating three and growing at once would have saved that key, but a new venue would then start with the lower tolerance, and with replicas wherever the planner's greedy choice put them.

## Growing and shrinking

Three zones give 2+2+1. The step between three and five is 2+1+1, which a zone's loss stops. A planner that added one voter at a time would have kept a group there for a whole
catch-up. So the target goes from three to five at once, and the leader promotes the fourth only when the fifth is ready. The window that remains is three commits. A group that has an unavailable voter does not wait.

Version 5 closes that window with [a joint configuration](membership-changes.md#between-three-and-five-voters), and an unavailable voter [no longer ends the wait](bugs/restart_during_growth_exposes_zone.md).

A group does not grow if its five would give a zone three, and the command refuses such a cluster.

## What else assumed three

- A day expired after two verified copies, both of which two failures can take. It now needs a majority.
- The two shortcuts that treat a standby and its leader as a quorum stay off above three members. After a forced recovery of five, more entries therefore need the operator's choice.

## Measured cost

Six nodes on an otherwise idle 32-core EPYC host, one run each.

| Load | Replicas | p50; p99 of the worst second, ms | CPU time per request, µs | Outages, ms | Steal time |
|---|---|---|---|---|---|
| `open` | 3 | 1.6; 6.3 | 56.5 | | 1.0% |
| `open` | 5 | 1.5; 4.1 | 65.7 | | 0.1% |
| `steady` for 6 s, the leader of one partition killed at 2 and 3 s | 5 | 1.9; 10.7 | 94.7 | 23, 27 | 3.5% |
| The same | 5 | 1.3; 4.9 | 95.9 | 15, 12 | 0.3% |

The CPU time grows by much less than 5/3, presumably because most of it is spent on the 60,000 sockets at this rate. The steal time decided the tails.
