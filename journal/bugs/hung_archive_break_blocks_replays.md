# A `break-trade` that read a hung archive directory stopped the members' replays

- **Found by:** the independent test of the operator's tools.
- **Symptom:** after the break of an archived trade had timed out, the leader answered no long replay of retained reports, so that member could not trade.
- **Cause:** every step of the search ran in the scan queue, whose only thread also serves those replays.
- **Fix:** the search opens the archived parts in a step of its own. That step and the later ones run in the export queue, as those of `trace` and
  `trade-file` do. No other job of the scan queue reads the archive directory.
- **Test:** `lists_the_open_orders_after_a_break_has_blocked_in_the_archive_directory` in `crates/lotus/tests/members/storage/mod.rs`.
