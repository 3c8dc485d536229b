# An accepted loss of history blocked archiving and retention

- **Found by** the independent test of the durability area.
- **Symptom.** After `remove --accept-data-loss` had given up a range of day 1, no later day was archived or removed.
- **Cause.** Only an expired gap made a day incomplete, and a gap expires only after a peer has removed it. Every replica had to copy the whole day before that.
- **Fix.** A gap is *lost* if every voter, target voter and retiring node, dead or running, has answered that it has the same gap. The replica then copies each range of the day that it holds to an `incomplete-` directory, and continues. The rule does not depend on the operator's command, so it also covers a forced recovery from a replica with a gap.
  - It is safe because a dead holder stays retiring until an operator discards it, and because every held entry is archived before the removal. [A later fix](damaged_lost_gap_blocks_archiving.md) covers a gap that no snapshot follows.
  - Treating such a gap as expired was rejected: the replicas would report a complete history, and would remove the entries after the gap without a copy. [A later fix](accepted_gap_blocks_backups.md) lets replays and readiness pass a lost gap.
  - That fix had a race. Once the first replica has removed the day, the gap expires on a slower one, which then copied only the entries before it. It now also copies each later range that starts with a snapshot.
- **Tests.** `copies_every_held_entry_before_it_removes_a_day_with_a_lost_gap` and `copies_the_entries_after_a_lost_gap_if_a_peer_has_removed_the_day_first` in `lotus-partition`, and `reports_a_gap_as_lost_only_if_every_voter_and_retiring_node_lacks_it` in `lotus-replication`.
