# Partitions ignored changes after a forced recovery

- **Found by:** the independent test of the tools area.
- **Symptom:** After the control group had lost changes, `revoke-firm` was confirmed and the firm's order still traded.
- **Cause:** The partition's ledger had a higher reference version than the recovered group, so it skipped the new records and
  confirmed them.
- **Fix:** Versions jump at a forced recovery, as [described for diverged nodes](diverged_node_spreads_discarded_records.md).
- **Test:** `replaces_the_records_of_a_node_that_returns_after_a_forced_recovery_has_discarded_them` in
  `crates/lotus/tests/members/reference_data.rs`.
