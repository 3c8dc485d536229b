# A release names what it releases

## Problem

A command repeats until every partition has confirmed it, so a partition that returns gets the waiting commands in any order. Release 0.3.0 ordered them
by the operators' clocks, in each node's memory. Four fixes later, a clock that was 6 s fast still let a release undo a kill switch.

## Options

| Option | Judgment |
|---|---|
| Clocks and ages | A request that waited in a paused node's socket looks younger than it is |
| A number from the control group | A kill switch must work without its quorum |
| Store the last halt's id, and release only that | Wrong in 423 of 2,538 delivery orders of a model, because partitions get two halts in different orders |
| A set of ids, of which a release removes those that it read | Chosen. Wrong in none |

## Design

- A halt of the venue and an operator's kill switch are *restrictions*: a set of active ids and a set of released ones. Changes commute, so they can
  travel by any path. Released ids are never dropped; each takes about 15 bytes in a snapshot and two control records.
- A node queues each change that it sees in a command or in a ledger that it leads, and writes it to the control group when there is a quorum. The first plan
  had the command write the record. That misses the common case, since three nodes lose the control quorum together with the partition's. Reading the ledgers
  also restores the records after a restore, so a backup needs no copy of them.
- A named halt, a reference price and the phase have one log each, where the last id suffices. The command reads ids from every replica, so it needs no leader.
  An index as the version would have refused every command for a partition that could not be read; the other partitions' recent ids stand in for it.
- `resume SYMBOL` exempts its instrument from the venue's halts that it read, even if one reaches that partition later.
- A copied release does not resume by itself. Records are copied before overdue transitions, so it would start a reopening auction that a late close uncrosses.
  The leader logs `ResumeVenue` after those.

## Limits

The read can be delayed, so a command [drops the ids that the nodes have received since its start](bugs/release_undoes_concurrent_halt.md).
Two concurrent phases can each win in some partitions. Both commands then fail, and repeating one completes it.
