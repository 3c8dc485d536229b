# A cut does not free a standby site whose backlog exceeds its own part

Status: open

- **Found by** the independent test of the fix of [the full standby site](retention_cannot_free_full_standby.md).
- **Symptom.** Only the standby site is low on space, and the primary site trades on. After `set retained_days=0` and `cut-journal`, the standby site removes its part, fills that space with the backlog, and pauses again.
  A second cut makes the primary site remove what it lacks, so it needs `rejoin`. More space lets it follow.
- **Cause.** The standby site makes one cut, at its own position. The backlog goes into the next part, which stays open.
- **Fix.** Untried: further cuts until it has reached the primary site's. With the present command they would raise its count above the primary site's, so it would ignore that site's later cuts. They need a command
  of the following site alone, with its own field in the snapshot.
- **Test.** `tests/known-issues/remainders/early_cut_leaves_standby_backlog_unfreed.py`, which is expected to fail.
