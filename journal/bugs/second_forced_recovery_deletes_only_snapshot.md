# A second forced recovery renumbered the history since the first

- **Found by** the independent test of the operations area, also as second_forced_recovery_renumbers_history.
- **Symptom.** After a second forced recovery without requests in flight, every trade since the first had a new id. With retention, every replica deleted its only snapshot instead.
- **Cause.** A leader whose inherited entries are all committed serves before its own first entry commits. That entry records the new, empty forced range, so the generation got the previous range. The rebuild then removed each snapshot that contradicted it, before it knew of an earlier state.
- **Fix.** The leader reads the range only once an entry of the current fork has committed. A rebuild removes outdated snapshots only after it has loaded an earlier state, and otherwise waits. Generations that are already logged replay as before.
- **Test.** `renumbers_nothing_at_a_second_forced_recovery_without_requests_in_flight` in `lotus-sim`, and `removes_a_renumbered_snapshot_only_if_the_entries_can_replace_it` in `lotus-partition`.
