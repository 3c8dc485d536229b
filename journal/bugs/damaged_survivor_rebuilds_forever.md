# A forced recovery from a log that ends before its retained history never completes

Status: fixed

- **Found by** the independent test of the core.
- **Symptom.** Damage in an expired entry of the last entries file ends the only survivor's log before its start marker. After a forced recovery it stays `rebuilding`, although later snapshots are intact.
- **Cause.** The override continues the log where no snapshot yields a state.
- **Fix.** A snapshot [records its last position and configuration](../snapshot-terms.md). The sole voter continues after the newest intact one, unless its own term shows a later forced recovery. Snapshots of formats 1 to 3 are still [set aside](snapshot_of_lost_history_replaces_book.md).
- **Tests.** `forces_a_sole_voter_from_its_newest_snapshot_if_its_log_ends_before_the_retained_history`, `keeps_a_detached_snapshot_through_a_crash_during_the_override` and, with real files, `forces_a_sole_voter_from_its_newest_intact_snapshot_if_damage_ends_its_log_before_that`.
