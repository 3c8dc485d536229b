# A diverged node spread its discarded records

- **Found by:** the independent test of the operations area.
- **Symptom:** After a forced recovery, a lost node returned with its disk. The others took its records, which undid a confirmed
  `revoke-firm`.
- **Cause:** The recovered group used versions again, and nodes fetch from whichever peer has the highest.
- **Fix:** The first entry of a control leader whose term has a higher fork count raises the version to that count times 2^23, and
  records the skipped range. The leader first fetches what its reachable peers have, and commits no change before that entry.
  Versions thus never repeat, and the surviving history is the newest. High bits alone would leave the returning node with a mix
  of both histories. So a node whose version is in a skipped range fetches all records, replaces its state file and restarts. If
  its layout was discarded too, it stops with an error, because it would delete replicas. A ledger with a skipped version gets the
  surviving records again. Cost: one new control record, and that restart.
- **Test:** `replaces_the_records_of_a_node_that_returns_after_a_forced_recovery_has_discarded_them` in
  `crates/lotus/tests/members/reference_data.rs`.
  `copies_the_surviving_records_again_to_a_ledger_that_has_discarded_ones` in `lotus-sim` covers the ledger.
