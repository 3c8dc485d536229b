# After a forced recovery, the group did not regain its voters

- **Found by** group seed 84232135, the only failure in 300,000.
- **Symptom.** The forced leader served, but the new replicas never caught up, so it remained the only voter.
- **Cause.** Damage had left the survivor with a gap that ended exactly at the index of its newest snapshot. That snapshot and the later entries yield its state. But a transfer started only at a snapshot whose own entry the source held, so every new replica took an earlier one and stopped at the gap. A real group would have waited for its next snapshot.
- **Fix.** A source also offers a snapshot if it holds the next entry, and the receiver continues there. Its archive then has the same gap as the source's, and the backfill asks every peer for it. A backfill had the same defect, and left the entries after such a gap without a snapshot to replay them from. No message or file changes.
  - Rejected: making the source archive its log. That produces a later snapshot only in the simulation.
- **Tests.** `adds_voters_to_a_sole_voter_whose_gap_ends_at_its_only_snapshot` uses real archives. `adds_voters_after_an_override_although_the_entry_of_the_newest_snapshot_is_lost` runs the seed, which no longer reaches this case since the restart rule changed the simulation. `selects_the_snapshot_at_which_a_gap_ends` catches the planted bug `RequireSnapshotEntry`, as does the first test.
