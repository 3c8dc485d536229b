# A backup during a switchover could restore a partition that never trades

Status: fixed

- **Found by** the independent test of the standby site, by reading. It was not reproduced on real processes, because the window is the replica's apply lag.
- **Symptom.** A backup that ends with a switchover's seal restores a partition that follows a site which the new cluster does not have.
- **Cause.** The capture took the partition's role from the applied ledger, but copied up to the commit index.
- **Fix.** The job that writes the copy first reads the unapplied entries, and refuses if one is a seal, as it does for an applied one.
- **Test.** `is_not_final_with_a_seal_that_the_replica_has_yet_to_apply`.
