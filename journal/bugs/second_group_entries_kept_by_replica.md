# A replica kept the entries of a second group

- **Found by** the independent test of the admitted area.
- **Symptom.** A replica that had traded in a second group rejoined the real one, became its leader and answered from the other history.
- **Cause.** Both groups had the same term, so its log passed for a prefix of the real one.
- **Fix.** The second group [no longer forms](second_group_from_init_directories.md) if a cluster file shows it to be old. If it does form, its [terms differ and are compared with the archive](late_evidence_of_loss_ignored.md), so the group stops when they meet. The false log can rank higher, so the manual now says to keep a `diverged` directory.
- **Test.** `serves_nothing_with_a_replica_that_has_committed_in_a_second_group`, on old disks, with the planted bug `ReuseTerms`.
