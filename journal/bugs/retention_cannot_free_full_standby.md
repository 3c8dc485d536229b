# `set retained_days` did not free a full standby site

- **Found by** the independent test of the upgrade area.
- **Symptom.** Both sites had filled up. The primary resumed, and the standby never followed again.
- **Cause.** A standby that is low on space copies no entry, and took the retention setting only from entries.
- **Fix.** A following partition takes it from its site's control group, and the command releases the reserves of both sites.
  **What remains:** a cut of the journal is an entry. A standby site that is low on space and has no closed day or part needs more space, or `rejoin`.
- **Test.** `frees_a_standby_site_that_copies_no_entries_by_the_new_retention_setting` in crates/lotus-sim/src/tests/sites.rs.
