# Retention freed nothing on a full disk

- **Found by** the independent test of the storage area.
- **Symptom.** A node at level `full` kept its journal after `cut-journal` and `end-day`, and never resumed.
- **Cause.** Retention reads the boundaries from the replica's own log, and a full replica stores no entry.
- **Fix.** A full replica asks its peers for their first index. One beyond its log shows that the current period has closed, so that period counts towards its own `retained_days`. If that expires the period, the replica copies it up to its newest snapshot and removes it. The rest is copied and removed after the catch-up. Adopting the peer's index was rejected, because that is [the loss](retention_of_one_node_deletes_everywhere.md) again.
  - With a majority of full disks no cut commits, so space must be freed by other means.
- **Test.** `frees_a_full_disk_that_cannot_store_the_end_of_the_day_only_by_its_own_setting`, with the planted bug `IgnoreMissedExpiry`.
