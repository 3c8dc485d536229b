# `trade-file` listed the trades of a discarded history

- **Found by:** the independent test of the archive and backup fixes.
- **Symptom:** after a forced recovery whose survivor had a lost gap, the file had a discarded trade and lacked the real ones.
- **Cause:** the retained history started inside a part that the lost nodes had archived. The copy shared the entry at that index, and the replay
  followed it to its end, past the fork. `trace` and `break-trade` did the same, and so did `lotus journal` with the directory of a node that was never emptied.
- **Fix:** a shared entry proves only the entries before it, so a copy is read only up to that entry. Offline, the same limit applies to a replica that
  provably has diverged. If the fork is inside the gap, the read fails.
- **Tests:** `reads_the_archived_part_of_a_discarded_history_only_up_to_the_retained_history` and `fills_a_gap_from_a_diverged_replica_only_before_the_fork`
  in `crates/lotus-partition/src/history/archiving_tests.rs`.
