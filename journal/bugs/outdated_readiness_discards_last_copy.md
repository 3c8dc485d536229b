# A catch-up discarded the last copy of an entry because a silent voter had once been ready

- **Found by** a review of [the earlier fix](catch_up_discards_last_copy.md), and reproduced in the group simulation.
- **Symptom.** Two archives lost an entry, and one of those voters went down. The third replica discarded its unconfirmed copy, although that voter could confirm it after its return. The books were right.
- **Cause.** A source named every voter as complete that had ever reported to it as ready.
- **Fix.** A later report of a gap, a catch-up or a restart cancels that.
  - Cost: the catch-up then waits for that voter or a forced recovery.
- **Test.** `keeps_the_last_copy_of_an_entry_if_the_silent_voter_has_reported_a_gap_since_it_was_ready`, with the planted bug `TrustEarlierReadiness`. [A silent voter that has lost its disk](second_disk_loss_discards_unconfirmed_entries.md) confirms nothing.
