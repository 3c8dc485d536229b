# The only export of a part applied a break that a restore had discarded

- **Found by:** the independent test of the archive and backup fixes.
- **Symptom:** after a cut, a backup, a break, a cut and a restore, `trade-file` listed the trade, and no export did.
- **Cause:** part 1 was archived only under the old id, where the old cluster's part 2 continues it. The restored cluster had no complete day.
- **Fix:** the directory of a cluster id holds that cluster's history. `restore` links into it each copy that leads to the backup's first entry, back to the
  earliest day of which the backup holds anything. The new directories get the owner of the old one, so that the nodes can still write there.
  - Letting an export follow the newest cluster was rejected. A trial restore would then change the exports of the running venue.
- **Cost:** `restore` reads the archive last, and stops waiting after 30 s without progress. It cannot link what its machine does not reach, so
  copies in the nodes' own archives are still gathered by hand.
- **Test:** `exports_a_trade_whose_break_a_restore_has_discarded` in `crates/lotus/tests/members/storage/mod.rs`.
