# A snapshot of a discarded history replaced the book after a forced recovery

- **Found by** the independent test of the core.
- **Symptom.** A replica stored the snapshot of a catch-up, and lost its peers before the entries arrived. After a forced recovery the new log passed that index. At the next start the replica loaded the snapshot, and led without orders that it had acknowledged since.
- **Cause.** A snapshot has only an index, and nothing removed those beyond the surviving log.
- **Fix.** Invariant: a replica's commit index passes a snapshot only in that snapshot's own history.
  - While it has a snapshot beyond its commit index, a replica accepts no Raft message and no chunk of a later fork than that of the snapshot's source. Nor does it campaign or serve its archive in one. Those are the only ways to commit an entry of that fork, or to pass the snapshot on.
  - A job first renames those snapshots to `damaged-*`, and removes a start marker beyond the log. It follows all pending parts of a transfer. After a crash the snapshot is still beyond the commit index, so the job runs again.
  - The source of a snapshot on the disk is unknown, so it counts as older than every fork. That also covers one that release 0.2.0 has left beyond the log.
  - If the log has passed such a snapshot under 0.2.0, its ledger lacks the fork count of the commands before its index, as do the snapshots computed from it. A replay ignores those, and a rebuild sets them aside once it has an earlier state. Without one, the replica waits.
  - Not detected: a state on which 0.2.0 has since started another generation, as a leader with that book does. `lotus journal verify` reports it while the entries are retained. Nor is a passed snapshot of the control group.
  - Rejected: a term in the snapshot's header. Existing files have none, and the entry at its index can be in a gap.
  - Cost: such a replica joins a forced recovery one tick and one job later. In a group that has ever forked, a replica that starts with a snapshot beyond its log fetches or computes it again. No format changes.
- **Other remains.** A partly received snapshot or gap file is temporary, and only the transfer that started it publishes it. Loss records without a present gap are removed at a start. Skip records are log entries. A restore copies only the snapshot at its first index. A [peer's archive](catch_up_copies_discarded_history.md) was another source.
- **Tests.** The scenarios in `unreached_snapshots.rs`, with the planted bug `KeepUnreachedSnapshot`, which the search of group seeds also catches. The group simulation now compares each snapshot with the committed entry, and damages and crashes survivors. `discards_the_snapshots_beyond_the_log_of_the_forced_and_of_a_returning_replica` uses real archives, and `replaces_a_snapshot_of_a_discarded_history_that_the_log_has_passed` covers the files of 0.2.0.
