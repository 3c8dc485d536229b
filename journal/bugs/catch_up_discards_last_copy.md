# A catch-up discarded the last copy of two entries

- **Found by** the group simulation, seed 1100239619.
- **Symptom.** After one loss of a disk, two committed entries were in no archive. The books were right.
- **Cause.** Replica A had acknowledged the entries without learning of their commit, B had skipped them and was backfilling, and C lost its disk. Only B could confirm them, but it was down when A caught up. A gave up its uncommitted entries, on the assumption that the silent voter had them.
- **Fix.** A replica gives them up only if every target voter has answered, or if a source has seen a third voter ready. The source has recovered since its loss, so that voter had a complete history afterwards. Always waiting was rejected, because it stops a group whose dead voter was complete.
  - Cost: with one voter down that was never seen ready, one being rebuilt and the third far behind, the partition waits for the first. The limits allow that after a second failure.
- **Test.** `keeps_the_last_copy_of_an_entry_until_a_backfilling_voter_returns_and_confirms_it`, with the planted bug `AbandonLastCopy`.
