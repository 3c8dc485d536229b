# A new firm got the id of a lost one

- **Found by:** the independent test of the clients and connectors, from reading.
- **Symptom:** `add-firm` accepted the id of a firm that a partition knew and the control group had lost. A drop copy selects reports by that id.
- **Cause:** only the control group checked the id.
- **Fix:** `add-firm` asks the partitions' leaders before the commit. Only the operator knows whether it is the same firm,
  so a row with that id and name in the firms file admits it, as do `apply-files` and `import-reference`. Cost: two more rounds of calls.
  The first attempt [asked only reachable partitions](repeated_add_firm_skips_lost_id_check.md).
- **Test:** `adds_no_new_firm_with_an_id_that_only_a_partition_knows` in `crates/lotus/tests/members/storage/copies.rs`.
