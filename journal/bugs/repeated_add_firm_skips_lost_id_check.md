# A repeated `add-firm` took the id of a lost firm

- **Found by:** the independent test of the archive and backup fixes.
- **Symptom:** the first run committed while a partition was down, the second succeeded, and the new firm's drop copy had the lost firm's fills.
- **Cause:** only reachable partitions were asked before the commit, and a repetition found the firm and asked none.
- **Fix:** every partition must answer before the commit, and the check after it is gone. Cost: while a partition has no leader, only a firm that
  the firms file lists can be added.
- **Test:** `adds_no_firm_whose_id_a_partition_has_not_checked` in `crates/lotus/tests/members/node_commands.rs`.
