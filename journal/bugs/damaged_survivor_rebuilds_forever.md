# A forced recovery from a log that ends before its retained history never completes

Status: open. The account below did not end it: after an earlier restore or forced recovery, a forced recovery from a damaged survivor never completes if its snapshots are from 0.3.0 or earlier. `known_issue_damaged_survivor_rebuilds_forever` is expected to fail.

- **Found by** the independent test of the core.
- **Symptom.** Damage in an expired entry of the last entries file ends the only survivor's log before its start marker. After a forced recovery it stays `rebuilding`, although later snapshots are intact.
- **Cause.** The override continues the log where no snapshot yields a state.
- **Fix.** A snapshot [records its last position and configuration](../snapshot-terms.md). The sole voter continues after the newest intact one, unless its own term shows a later forced recovery.
- **Second fix.** The independent test of the admitted area found the same after an upgrade, because a snapshot of formats 1 to 3 has no such record. The override needs neither its term nor its configuration: it appends an entry with its own. The record only shows that no earlier recovery has [discarded](snapshot_of_lost_history_replaces_book.md) the snapshot's history, and a fork count of 0 shows that too.
- **No safe fix exists for the rest.** After a restore or a forced recovery, those releases kept the snapshot of a discarded history under the same name and layout as a valid one. Once damage has removed the entries before it, nothing ties either to the log, and continuing from the first revives discarded orders. Such a snapshot is set aside; the next one, which this release writes, ends the case.
- **Tests.** `forces_a_sole_voter_from_a_snapshot_without_terms_unless_an_override_may_have_discarded_it`, `forces_a_sole_voter_from_its_newest_snapshot_if_its_log_ends_before_the_retained_history`, `keeps_a_detached_snapshot_through_a_crash_during_the_override` and, with real files, `forces_a_sole_voter_from_its_newest_intact_snapshot_if_damage_ends_its_log_before_that`. `known_issue_damaged_survivor_rebuilds_forever` shows the rest.
