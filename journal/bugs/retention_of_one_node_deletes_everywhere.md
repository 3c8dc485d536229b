# One node's retention deleted the history of all

Duplicate: `peer_retention_deletes_local_history`.

- **Found by** the independent tests of the operations and storage areas.
- **Symptom.** A node without `retained_days` was down over the end of a day. After its catch-up from a node with that setting, it had deleted all its closed days.
- **Cause.** A transfer adopted the first index of the first source that reported an expiry. It asked no other peer and ignored the local setting. A catch-up also discarded the committed entries that it had not archived yet. The offline tools started at the highest first index of any replica.
- **Fix.** A catch-up archives its own entries before it skips. The backfill asks every peer. A gap that one peer has removed and no other holds is *expired*: it stays, blocks neither readiness nor archiving, and is requested again every 5 s. The first index rises only over a leading gap, which removes nothing; the control group adopts a peer's as before. The offline tools start at the earliest index from which the replicas together have no hole.
  - The first version forgot the start of a gap when it skipped what one source lacked, so a gap that two sources lacked for different reasons never expired. Group seeds found that, and `completes_a_backfill_from_sources_that_each_lack_a_part_of_the_gap` keeps them. Seed 900105010 showed that a gap may expire only once the replica has a later snapshot, which it now fetches. In four more, a catch-up waited for entries that only an idle peer had, unarchived; that peer now archives them on request.
  - A venue-wide setting was rejected, because it would still delete days that a replica has not archived.
  - Cost: while a voter is down, no gap expires. Queries and backups start after the last expired gap, so earlier days are read through `archive_directory`. Expiry is not stored, and is learned again from the peers after a start. A moved replica gets the setting of its new node, and days that only a dead node had retained do not move with it.
- **Tests.** `fetches_entries_that_one_peer_has_removed_from_the_other` and `keeps_its_entries_and_is_ready_when_every_peer_has_removed_the_next_ones`. Every group seed now checks that no peer causes a removal, which catches the planted bug `AdoptPeerExpiry`.
