# A backup failed on damage that the leader repaired a moment later

- **Found by** the independent test of the operator's tools, as a lead.
- **Symptom.** `lotus backup` failed if it was the first to read a damaged snapshot of the leader. A repetition succeeded.
- **Cause.** The failed read starts the repair from a peer, but also ended the copy.
- **Fix.** After a damaged snapshot or entries file, the copy waits until the archive is complete again, and repeats that step. It fails with the original error after 20 s.
- **Test.** `waits_until_a_peer_has_repaired_the_damaged_snapshot_of_a_backup` in `lotus-partition`.
