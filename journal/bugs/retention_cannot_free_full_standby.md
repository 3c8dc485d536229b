# `set retained_days` did not free a full standby site

- **Found by** the independent test of the upgrade area.
- **Symptom.** Both sites had filled up. The primary resumed, and the standby never followed again.
- **Cause.** A standby that is low on space copies no entry, and took the retention setting only from entries.
- **Fix.** A following partition takes it from its site's control group, and the command releases the reserves of both sites.
- **Without a closed day,** the standby site had nothing to remove, because a cut of the journal is an entry too. With `retained_days` at 0, `cut-journal` now first makes each of its partitions that is low on space log
  the same cut itself. A cut names the number of earlier ones, so the later copy changes nothing, also on a replica of 0.4.0, and both sites count alike. Their parts end at different commands.
  - A primary site that is low on space does not keep entries for the standby site. So until its own part is removed, that site copies into its reserve, up to an eighth of the available space. A first version copied until the level `full`, which a fast link overran: the disk reached 0 bytes, and stored no expiry. If it is further behind than that, and the primary
    site has removed what it lacks, it needs `rejoin`, as after any such removal.
  - Rejected: a cut without the operator's command would discard the open day's history unasked. Copying into the reserve at all times would only move the stop to `full`.
  - Cost: `cut-journal` waits up to 5 s for the leaders of such a site.
- **What remains:** [a backlog that exceeds the removed part](early_cut_leaves_standby_backlog_unfreed.md).
- **Test.** `frees_a_standby_site_without_a_closed_day_by_an_early_cut_and_follows_again` and `frees_a_standby_site_that_copies_no_entries_by_the_new_retention_setting` in crates/lotus-sim/src/tests/sites.rs.
