# Full disks cannot expire a day after the archive is repaired

Status: fixed

- **Symptom.** The archive fails, the disks fill up, and the archive is repaired. The days were copied, but never removed.
- **Cause.** Removal needs a committed `Expire`, and only an operator's command released the reserve of a full disk.
- **Fix.** Each replica leases its reserve while the replicas' reports allow a higher boundary. After a permanent release the node would no longer
  count as `full`, and so would not follow a peer's boundary while its own copy of the day fails.
- **Test.** `expires_a_day_on_full_disks_once_the_archive_is_repaired`.
