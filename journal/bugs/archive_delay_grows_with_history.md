# The copy of a closed day waited 120 ms for each earlier one

- **Found by:** the independent test of the endurance area.
- **Symptom:** The copy of a closed day starts 120 ms later for each earlier day that is retained, without bound by default.
- **Cause:** `Retention::start_work` in crates/lotus-partition/src/retention.rs creates a `ClosedDays` with a `finished_count` of 0 for every new goal. It inspects each earlier copy again, with a pause of 120 ms after each.
- **Fix:** The pause follows only a step that has copied or read back a full portion. A pass still looks at each earlier copy, which costs a directory listing, because that is what rewrites a copy that has disappeared. It no longer reads the snapshot of a verified day again until that day expires.
- **Test:** `copies_a_closed_part_as_soon_behind_many_earlier_ones` in the simulator, which took 5.6 s without the fix.
