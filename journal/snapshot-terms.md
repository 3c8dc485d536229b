# Snapshots record the terms that they replace

## Problem

A replica whose uncommitted entries lay in a peer's gap could not learn whether they had committed. Three open bugs had that cause, or the same one for a
snapshot beyond a damaged log: [a lost last copy](bugs/second_disk_loss_discards_unconfirmed_entries.md), [a wait for a dead voter](bugs/backfilling_survivor_blocks_catch_up.md)
and [a survivor without a state](bugs/damaged_survivor_rebuilds_forever.md). The catch-up chose between waiting and discarding from four inferences: whether a silent voter had once been
complete, which sources lagged, whether retention had caused the gap, and whether an override was blocked.

## Options

| Option | Result |
|---|---|
| Always wait for the silent voter | It can return empty, and a dead one stops the group |
| Use the gossip of term starts | It has 16 terms, and may be of a discarded history |
| A `terms` file for each group | Not built. It also covers damage after the newest snapshot, but needs a sync for each term, its own transfer and its own repair |
| A trailer in each snapshot | Chosen. A replica has a skipped range only if it has the snapshot after it, so the table travels, is repaired and is copied with no new code |

## Design

The trailer has the configuration and the *last* position of each term. That is the form in which a match is proved: whoever has an entry of that term, at or before that
index, has a prefix of the committed log. The header's reserved bytes give its length, so old files have an empty trailer without a version check. A new snapshot extends its predecessor's table, and
reads the entries in between only if the term has changed. A term takes at most 18 bytes.

The four inferences are deleted. Entries that an old snapshot cannot decide are kept as `damaged-K-entries-FIRST-LAST`.

A forced sole voter continues from a snapshot by archiving the override's entry directly after it, and raises its term only when that is durable. With the opposite order, a crash
in between would make the snapshot look older than an override, and the next start would set it aside.

## What stayed

The plan also deleted `irrevocable.rs`, the argument that a standby's entries among three voters cannot be replaced. It stays, because no table covers damage after the source's newest snapshot, or the
entries before an upgraded cluster's last old snapshot.

## Check

The group simulation computes, stores and transfers the tables with the production types. Seeds 12,000,000,000 to 12,000,099,999 pass.
