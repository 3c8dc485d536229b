# Version 5: changed rules beside the released ones

## Problem

Many known bugs are rules of the ledger. Reports and feed messages are recomputed from the log, so a changed rule would rewrite old reports, and would
make a replica of this release differ from one of 0.4.0 during the upgrade. Each fix therefore applies only from `SetRules(5)` on. The existing history of
format 4 has few of the commands in question, so it would not notice a fix that forgets that test.

## The recorded logs

`crates/lotus-ledger/tests/released_logs/version-4.lz4` has 259 partition logs with 16,927 entries. For each entry it has a digest of the reports, labels, feed
messages, declines and attach replies that `9a0cb64e` produces, and for every eighth one a digest of its snapshot.

- 159 logs are from real clusters of `9a0cb64e`, while they ran the scripts that show the bugs of auctions, days, credit, valuation, aliases, quotes and cancel on
  disconnect. Each log is named after its bug.
- 100 are random mixtures of all commands, from a property test's generator, with the triggers of known bugs included.

A log ends before an entry that `9a0cb64e` never finishes, because no outcome of that entry was published. The digests are those of a replay from the first entry, without a restart.

| Option | Judgment |
|---|---|
| One more stopped cluster, with its printed outputs | One history cannot hold conflicting settings and clocks, and a difference names no entry |
| A data directory for each script | Each needs a cluster's start, and about 100 KB |
| The logs alone, with digests | Chosen: 1.1 MB and 1.5 s. It also pins the snapshots, which a rollback needs byte for byte |

Logs of over 150 KB were left out, except that of `purchase_at_close_stops_restarted_replicas`. So no log has over 65,536 instruments, or the large mass cancel of
`mass_cancel_refuses_unrelated_orders`. The test covers the ledger only; the stored clusters of `crates/lotus/tests` cover the files and the commands.

## What the fixes cost on the order path

`2e9bac08`, which has most fixes of 0.5.0, alternated three times with `9a0cb64e` on an otherwise idle 32-core EPYC virtual machine. Steal time was at most 0.9%, and no run had a violation.
The figure is the p99 in ms, for the opens that of the busiest second.

| Load | 0.4.0 | With the fixes |
|---|---|---|
| steady | 4.6, 2.6, 2.9 | 2.7, 3.3, 2.6 |
| open | 5.6, 7.3, 3.8 | 4.6, 3.8, 4.0 |
| opening auction | 4.5, 7.1, 4.8 | 5.8, 4.5, 5.7 |
| a zone killed | 3.2, 3.0, 2.9 | 3.3, 3.0, 3.3 |
| a zone cut off | 3.7, 2.9, 3.8 | 3.4, 3.1, 3.5 |
| a paused leader | 2.7, 2.3, 2.7 | 3.5, 4.1, 2.6 |
| open beside a slow standby | 4.2, 4.0, 3.8 | 6.1, 4.0, 4.0 |
| Runs of these within 5 ms | 18 of 21 | 18 of 21 |
| 3 million/s on three nodes | 9.4, 5.5, 5.7 | 7.4, 7.5, 5.8 |
| Its refusals | 0.55, 0.03, 0.05% | 0.24, 0.22, 0.47% |

The ranges overlap in every row. At 3 million/s the medians are worse, 7.4 against 5.7 ms, so a small cost is possible there; three runs cannot show it. A candidate is the leader's copy of
each entry into machine memory. One steady run with the fixes refused 0.36% without a fault, for an unknown cause.

## The upgrade under load

The fault check ran from `9a0cb64e` to `5e61bac0`, back, forward again and through the finalization, with six nodes, 10,000 requests/s and a deadline of 100 ms on a busy host. It found no violation in 3.6 million
requests. That leaves one question, which needs a machine with 32 idle cores: does it also pass at the brief's load of 120,000 requests/s, with the 5 ms deadline?

It does. On one 32-core virtual machine, `d642ba39` passed the same four steps with six nodes and 60.2 million requests. It had no violation, and its longest gap with a quorum was 121 ms. It refused 2.5%,
at 10% of steal time.

After the changes of membership, the digest vote and the sites, a build of `358143ab` went through those steps with 53.9 million requests and eight faults. No check of the clients' records found a violation.
The longest gap was 95 ms, and 3.7% were refused, beside compilers on the same host. A time limit ended the run during the final export of the journal, so it counts as incomplete.
