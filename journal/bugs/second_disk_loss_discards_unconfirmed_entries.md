# After a second disk loss, a catch-up discards the last copy of entries that nobody can confirm

Status: open only after a reboot, if every disk that had the terms is lost before a snapshot has recorded them. No fix exists for that

- **Found by** a review of [the earlier fix](catch_up_discards_last_copy.md), and reproduced in the group simulation.
- **Symptom.** Replica A is far behind. B loses its disk and recovers, and C loses its disk while B still backfills. The history between A's log and B's snapshot is then lost, as documented. The gap also included the last entries of A's log, whose commit A never learned. The books are right.
- **Cause.** B's first entry has a later term, so it does not show whether those entries were committed or replaced. A discarded them to catch up.
- **First fix.** A keeps them unless its OS process has restarted since it received them, or the group had more than three members. The commit rule is unchanged: B shows that the indexes are committed, and the following shows with which entries.
  - Let A, recovered and a voter among at most three members, hold an entry P of its current term, whose leader L is another node. A and L are a quorum, so every later leader needs the vote of one of them. Both had P before they left that term.
  - A keeps P in memory, so it votes for no log without P. So does L until it restarts. L's Recovery then needs A's answer, which puts its target at P or later, and A accepts nothing from the old L after that answer.
  - A restart token replaces that answer, and a stop does not wait for the journal. L could therefore send P, stop before its own sync, and resume without P. The token now requires a disk with every uncommitted entry that the replica has proposed. Cost: a leader that stops with such an entry unsynced needs all voters at its next start.
  - An override ends the argument, so A first adopts B's term and compares the fork counts.
  - A uses this only when it would otherwise discard the entries.
- **Why a rebooted A could not keep them.** In one history P commits. In another L crashes before its sync, A's disk is emptied, a new leader replaces P, and A later returns with a copy of its disk from before. After the two later disk losses, A has the same disk in both, and B has only later entries and a snapshot, which does not show the entries that produced it. So A must treat P alike in both, and keeping it invents history in the second. A fix needs B to store where each term ended in the range that it skips.
- **Failed attempts.**
  - Always waiting for the silent voter changes nothing: C returns empty and confirms nothing. It also stops a group whose dead voter was complete.
  - The majority position of overrides is no proof of a commit: a later leader had replaced it in 308 of 400,000 seeds. Restricted to logs that still contain it, it held in 100,000 seeds, but peers pass it on, so an old disk can defeat that restriction.
- **Fix.** B's snapshot now [records every term](../snapshot-terms.md), which decides both histories. The argument above remains for sources without such a snapshot.
- **Third fix.** A snapshot of formats 1 to 3 has no terms, and one that follows damage lacks those before it. The [term starts](many_terms_hide_deposed_requests.md) that every node gossips and stores now decide too: a committed start with the previous term P at index I proves the position (P, I − 1). Only starts of the replica's fork count, up to the source's next entry, are used, because others may be of a discarded history.
- **No fix exists after a reboot.** A's machine has rebooted, no surviving snapshot has the terms, and no reachable node has the start of the term after P, as when an earlier release wrote that history. The two histories under "Why a rebooted A could not keep them" then leave the same bytes on every node, and P committed in only one. A keeps those entries in a `damaged-*` file.
- **Fourth fix, after a restart of only A's process.** A review refuted the proof for that case, because it compares only disks. In the first history A can resume its lineage, and in the second it cannot. So the record in the machine's memory now has the irrevocable position, and a resumed replica adopts as much of it as its disk has.
  - Argument: a resumed replica has had its durable entries at every vote and probe answer since it received them, which is all that the first fix asks of A. Entries that it had not synced are not restored. A replica that does not resume erases the position with the record.
  - While the position follows the log, the record has only its term, so the steady path stores nothing. Each full flush updates it before any write or message, and every change of the term or the voters causes one. A fence term or an override clears it in the same way.
  - 0.4.0 continues a record without updating the position. A start after it counts as a move, and drops the position.
  - Resuming needs a quorum that holds A's id. If both others have lost their memory before A starts, A cannot exclude that it has run elsewhere, which is the case of a reboot.
- **Fifth fix, for entries of an earlier release.** A new snapshot extends its table backwards over all consecutive entries that the replica has, and later snapshots inherit that. This also restores the terms before a gap, once that is filled.
  Cost: one such snapshot reads the first 100 KiB of each older entries file, and the files in which the term changes. What remains needs both disk losses before the first snapshot after the upgrade, or damage to those entries on every peer.
- **Tests.** `records_the_terms_of_the_entries_before_a_snapshot_that_has_none` in `lotus-journal`, `keeps_the_last_copy_of_an_entry_that_nobody_can_confirm_through_crashes_of_its_process`, `keeps_the_last_copy_of_an_entry_that_only_a_term_start_confirms`, the expected failure `known_issue_second_disk_loss_discards_unconfirmed_entries`, `keeps_the_last_copy_of_an_entry_through_a_restart_and_a_second_disk_loss` and `keeps_the_last_copy_of_an_entry_that_nobody_can_confirm_after_a_second_disk_loss`. The planted bugs are `IgnoreSnapshotTerms`, `DiscardIrrevocableEntries`, `TrustStandbyAmongFive` and `IgnoreUncommittedProposal`.

## An earlier reading

Verdict: holds in part.

- The two histories need different answers, and A and B have equal bytes once C's disk is lost. No wait helps, and B's state shows nothing about entries before a gap.
- The argument takes today's records as given. While C runs this release and still has the entries that an earlier one wrote, it could read their terms and add them to its next snapshot. That part has a fix, for a replica that has been behind since 0.3.0.
- Only the second history has an old disk, so an operator's statement could also restore the `damaged-*` file.
- No automatic fix exists if every disk that had those terms is lost or damaged before a node has recorded them.

## Second reading

Verdict: holds.

- The fifth fix has built the part that the earlier reading left. Once A cannot resume and every disk with the terms is lost, the two histories leave equal bytes, and each fault of the second is in the fault model.
- A snapshot at the first start after an upgrade would shorten the exposure. It cannot end it, because both disks can be lost before that snapshot.
