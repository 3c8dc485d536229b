# After a second disk loss, a catch-up discards the last copy of entries that nobody can confirm

Status: open

- **Found by** a review of [the earlier fix](bug-catch_up_discards_last_copy.md), and reproduced in the group simulation.
- **Symptom.** Replica A is far behind. B loses its disk and recovers, and C loses its disk while B still backfills. The history between A's log and B's snapshot is then lost, as documented. The gap also includes the last entries of A's log, whose commit A never learned. The books are right.
- **Cause.** B's first entry has a later term, so it does not show whether those entries were committed or replaced. A discards them to catch up.
- **Attempts.**
  - Always waiting for the silent voter changes nothing: C returns empty and confirms nothing. It also stops a group whose dead voter was complete.
  - Archiving them unconfirmed would invent history if a later leader had replaced them, and both cases can leave the same entries on A's disk.
  - The majority position of overrides is no proof of a commit: a later leader had replaced it in 308 of 400,000 seeds. Restricted to logs that still contain it, it held in 100,000 seeds, but peers pass it on, so an old disk can defeat that restriction. A position that A has established itself might suffice while A has not restarted. That is untried.
- **Test.** `known_issue_second_disk_loss_discards_unconfirmed_entries` in the group simulation.
