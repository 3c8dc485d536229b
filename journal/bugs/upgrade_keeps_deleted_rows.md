# The upgrade keeps a deleted row that 0.1.0 had changed

Status: open only during a rolling upgrade from 0.4.0, where no fix exists before the finalization. `tests/known-issues/admitted/upgrade_keeps_deleted_rows.py` is expected to fail.

- **Found by:** the independent test of the operations area.
- **Symptom:** Under 0.1.0 a login got a new secret, and an instrument a new tick size. Their rows were deleted, and after the
  upgrade both were active and had their orders.
- **Cause:** 0.1.0 stores such a change as a record that overrides the files, and the import kept every stored record.
- **What failed:** telling such a record from one of `add-login` or `list-instrument`, which never had a row. Two 0.1.0 clusters were compared: one with
  `replace-secret` and a deleted row, and one with `add-login`. Their logins files and stored records were identical, byte for byte.
- **Fix:** ask the operator. The import, and the restore of such a backup, record each missing row. The login is suspended until `keep-login`, and the instrument
  is halted. A suspended login's resting orders must not trade either. Canceling them would lose the orders of a login that was merely added, and refusing
  the start would make released data fail to open. So the partitions in which it has orders are halted; the ledger counts a session's orders only per partition.
- **After 0.2.0 or 0.3.0:** a review of the known issues of 0.4.0 found that a venue which one of those has upgraded keeps these records active. By then such a record equals one that
  another operator has added, and suspending it would halt a live venue. So `upgrade finalize` refuses while an active login or instrument has no row, until it is revoked or
  `write-files` keeps it. It checks every venue, because a restore or a promotion hides which release created one. The login stays valid until the operator has decided, so the
  reproduction, which only starts the nodes, is replaced by `finalizes_no_upgrade_while_a_login_or_instrument_without_a_row_can_trade`.
- **Through a standby site:** a tester avoided that refusal with `standby create`, which writes a row for every record, and a switchover. Until the finalization that command now makes the
  same check. For a site that an earlier release has created, `finalize` also checks the other site's directory, if that names no creating release. If it is on another machine or lost, nothing here can
  show a deleted row, and `finalize` asks for `--deleted-rows-are-revoked`.
  A restore already locks each login that the original logins file lacks, or needs `--unconfirmed-logins`.
- **No fix exists before the finalization:** in one run, 0.1.0 replaces a login's secret and the operator deletes its row. In the other, `add-login` of 0.1.0 stores the same record and never writes a row. Both
  pass through 0.3.0 and 0.4.0, which keep the login active, and then start a rolling upgrade. Every node and directory has the same bytes. The first run must refuse the login. The second must
  keep it trading, because 0.4.0 promises an upgrade that members do not notice and that can be reversed. Only the operator can decide, and the finalization is the first step that can wait for that.
- **Directly from 0.2.0 or 0.3.0:** that upgrade stops the cluster, so it can wait for the operator. The records of 0.1.0 still have their own encoding in each node's state file. A node leaves its data
  directory unchanged while one of them is active, unchanged since and without a row in its files, unless a peer has started. So the first node to start has a row for each, and nothing trades before that.
  Records of later releases are not checked, so a node's outdated copy of the files matters only for those of 0.1.0.
  - Rejected: suspending them at the first start, as the import does. The control group does not record whether 0.4.0 has run, so a node that returns with an old directory would halt a live venue.
  - Cost: such a venue does not start until the operator has decided with the previous release, which can still open every directory, or has added the rows.
- **Tests:** `upgrades_no_node_of_format_3_while_a_record_of_format_1_has_no_row`, `finalizes_no_upgrade_after_a_switchover_while_the_first_sites_files_lack_a_row`, `trades_no_order_of_a_stored_record_without_a_row_until_the_operator_decides`, `suspends_a_login_without_a_row_also_after_a_restore_of_format_1`.

## Second reading

Verdict: holds in part.

- The two runs have equal bytes, so only the operator can decide, and the login is valid until then.
- The finalization is not the first step that can wait. `rolling-restart` could make the same check before it stops the first node. The venue then trades on with 0.4.0, members notice nothing, and nothing needs to be reversed.
- That fix is left. No node of this release would then accept the login, although 0.4.0 does until the operator has decided.
