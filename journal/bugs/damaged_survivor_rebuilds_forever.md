# A forced recovery from a log that ends before its retained history never completes

Status: narrowed

- **Found by** the independent test of the core.
- **Symptom.** Damage in an expired entry of the last entries file ends the only survivor's log before its start marker. After a forced recovery it stays `rebuilding`, although later snapshots are intact.
- **Cause.** The override continues the log where no snapshot yields a state.
- **Fix.** A snapshot [records its last position and configuration](../snapshot-terms.md). The sole voter continues after the newest intact one, unless its own term shows a later forced recovery.
- **Second fix.** The independent test of the admitted area found the same after an upgrade, because a snapshot of formats 1 to 3 has no such record. The override needs neither its term nor its configuration: it appends an entry with its own. The record only shows that no earlier recovery has [discarded](snapshot_of_lost_history_replaces_book.md) the snapshot's history, and a fork count of 0 shows that too.
- **Third fix.** It was wrong that nothing ties such a snapshot to the log. The first commands after a restore or an override start a generation, and the ledger stores its fork count. A starting node reads that from a partition's snapshot which lies beyond its log and has no terms. If it equals the count of the node's term, no override followed the snapshot, and the sole voter continues from it. The control group's snapshots are not read.
- **No safe fix exists for a snapshot of an earlier fork.** In the first run the survivor writes a snapshot at index 400, an override keeps its whole log, and damage then removes the entries from 180 on. In the second it receives the same snapshot in a catch-up, an override discards the entries after 300, which 0.3.0 did without removing the snapshot, and the same damage follows. Its snapshot, term and readable entries are equal. Continuing from the snapshot is right in the first, and revives discarded orders in the second. Such a snapshot is set aside; the next one that the node writes ends the case.
- **Fourth fix: a refusal instead of a hang.** A replica reports that it lacks a state if its application has none, and no snapshot with the entries after it reaches the end of its log. If no other running replica has entries, the command
  leaves that partition unchanged, recovers the others, names `lotus restore` and exits with 1. That also covers damage after the newest snapshot, which hung in the same way. With a second replica it proceeds, because that may fill the gap.
- **What remains.** If the second replica does not fill the gap, the command forces the partition all the same. In the group simulation, two survivors with the same damage elect a leader and commit, but neither ever has a state. By reading, the command then fails at its `--timeout` without naming a restore, and a second survivor whose log ends before the gap has the same effect.
- **Why the refusal was not extended.** This was reasoned, not tried in code. A status shows that a replica lacks a state, but not which entries it lacks or holds. Two replicas that both lack a state can have different gaps, and one may hold the other's entries only in the part of its log that commits after the override. A refusal of every such pair would send a recoverable partition to a restore, which loses the orders after the backup. An exact refusal needs the gaps and snapshots of each replica in its status.
- **Expected failure.** `known_issue_damaged_survivor_rebuilds_forever` forces those two survivors. `finds_a_partition_without_a_state_only_if_no_other_replica_has_entries` shows that the command does not refuse beside a replica with entries.
- **Tests.** `refuses_to_force_a_partition_whose_only_survivor_cannot_rebuild_its_state` with real nodes, `reports_that_a_survivor_without_a_usable_snapshot_lacks_a_state`, `forces_a_sole_voter_from_a_snapshot_of_which_only_the_fork_is_known`, `infers_the_term_of_a_snapshot_only_if_its_ledger_has_the_fork_count_of_the_node`, `forces_a_sole_voter_from_a_snapshot_without_terms_unless_an_override_may_have_discarded_it`, `forces_a_sole_voter_from_its_newest_snapshot_if_its_log_ends_before_the_retained_history`, `keeps_a_detached_snapshot_through_a_crash_during_the_override` and, with real files, `forces_a_sole_voter_from_its_newest_intact_snapshot_if_damage_ends_its_log_before_that`.

## Second reading

Verdict: holds in part.

- The first claim, that nothing ties an old snapshot to the log, was wrong, as the third fix shows.
- For a snapshot of an earlier fork, the two runs have equal bytes, and no peer survives that could tell them apart. So the node must not continue from it by itself.
- It does not follow that the recovery must hang. The command can refuse at once and name a restore, or let the operator choose that snapshot, as a restore would.
