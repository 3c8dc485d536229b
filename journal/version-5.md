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
