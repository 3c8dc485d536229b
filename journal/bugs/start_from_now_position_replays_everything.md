# A position saved before a partition's start replayed everything

- **Found by:** the independent test of the clients area.
- **Symptom:** the next process got all the fills that `skips_replay` had skipped.
- **Cause:** a position could not say that a partition had not started, and had 0 for it. Any position also turned `skips_replay` off.
- **Fix:** `SessionPosition` has `unstarted_partitions`, which a login omits. Python's position has a start as soon as it arrives, since no event precedes it. Positions that were saved earlier load with none.
- **Test:** `resumes_exactly_the_started_partitions_wherever_the_first_login_is_cut` in `lotus-client`, and `test_saves_that_a_partition_has_not_started`.
