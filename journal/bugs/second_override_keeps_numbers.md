# A second forced recovery kept numbers that the first should have replaced

- **Found by** the design of generations (`history-generations.md`). The simulator reproduced it with one entry in each append.
- **Symptom.** A replica committed only a part of a forced recovery's range, and its transfer was cut before the entry that records the range. As the only survivor of a second forced recovery, it left that part the numbers that lost requests had.
- **Cause.** Nothing on its disk distinguished those commits from ordinary ones.
- **Fix.** A replica adopts an override's term before it learns of any commit by that override. So while its term has a higher fork count than its committed entries, only its earlier commit index is certain, and those that peers in the same state have answered. It reports only that index, and the next range starts after it.
  - The archive raises the stored commit index, so the certain one is stored in place of the vote, beside the other markers. In that state the archive grows only while the hard state is durable.
  - Safety: the vote needs no storing, because every start spends it. Raft's commit index is unchanged. Without a restore or an override the state never occurs, so the group seeds do not reach it.
  - Renumbering whenever the fork count skips a value was rejected, because it would change confirmed trade ids after an override that was merely repeated. Marking the range's entries would be exact, but replicas would archive other bytes than they have logged.
  - Cost: such a survivor also renumbers the ordinary entries that it has fetched since the first override, at most from the newest snapshot. Their clients are refused and rebuild. A catch-up in that state waits for one write.
- **Tests.** `renumbers_the_forced_entries_if_the_next_survivor_has_only_a_part_of_their_range` and `renumbers_the_forced_entries_if_that_survivor_has_restarted` in `lotus-sim`. They search for the moment of the cut, because the former test hit it only with one timing. `includes_the_commits_of_an_unrecorded_override_in_the_next_range` catches the planted bug `TrustForcedCommit`.
