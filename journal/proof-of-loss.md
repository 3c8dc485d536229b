# Noticing that a majority has lost entries

## Problem

Two nodes that were set up again from the directory of `lotus init` looked intact, and with a lagging third they lost an
acknowledged trade without an error. Copying that directory over a cluster replaced every manifest. Two old disks had the same
effect as the first fault, although other nodes knew better.

## The initial disk

| Option | Verdict |
|---|---|
| `init` writes nothing, and a group starts when all voters are empty | Three lost disks, which wait for an operator, would start a new venue |
| A two-phase start that records a random id of every disk | It still cannot cover a voter that is cut off between the phases, and needs new records |
| An initial disk counts as empty, unless all voters answer with equal logs and no loss | Chosen. One more marker in the stored vote, and one flag in the probe answer |

The price: a disk lost before the first election needs an operator. Both simulators therefore count a new node as one with lost data
until its first Recovery. The initial manifest has its own file name, so a copy replaces nothing.

## Evidence

| Option | Verdict |
|---|---|
| Terms from leadership claims | A higher term is no proof: a deposed leader sees the same |
| Positions in the control group | Durable, but each update rewrites every node's state file, so they would be minutes old |
| Gossip of each group's highest committed position | Chosen. Nothing on the order path, and one small frame per group, node and election timeout |

One position suffices, because all committed positions lie on one log and every later election finds them. A leader that lacks one
may merely be deposed, so it steps down, and only winning again is proof. The gossip is in memory: after a restart of every node, only
the replicas' own commit indexes remain as evidence.

The stop is a marker in the stored vote. An override raises the term's fork count, which lifts the stop on the other replicas and
voids old evidence without any message to the nodes that hold it.

## What the simulation found

One group seed in eight tells replicas the latest committed position at every change of a link, to expose a false proof. Seeds 0 to
599,999 pass. Before that, seeds 164123 and 190851 waited for an operator: a replica ended Recovery through its archive while its
log still had the initial marker. Recovery now waits for that write.

A scripted test showed that a leader which stepped down could lose the next election to a replica without the evidence. It now passes
the position on first.
