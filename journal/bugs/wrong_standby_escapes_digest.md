# A standby with other output can lead unchecked

Status: open

- **Found by** a review of the code.
- **Symptom.** A standby whose output differs is elected before the leader's next digest, which comes every 250 ms. It leads, and the right replicas then stop as `output_differs`.
- **Cause.** A leader's digest is the reference, and nobody checks a new leader's.
- **Fix.** None yet. With the old leader dead, the two survivors see two different digests and cannot tell which one members have seen; more frequent digests only shorten that window. The safe rule is that a new leader serves only after a quorum has its digest. That adds a round trip to each failover, and stops the partition while the other survivor rebuilds. It was not built. The replicas that stop [keep their unverified snapshots under another name](diverged_replica_spreads_files.md).
- **Test.** `known_issue_wrong_standby_escapes_digest` in `lotus-sim`.
