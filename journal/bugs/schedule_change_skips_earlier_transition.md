# A transition that was moved before the last one never happened

- **Found by:** the independent test of the rules area.
- **Symptom:** the market stayed in its opening auction after the open was moved earlier.
- **Cause:** the new calendar was searched only after the last applied transition.
- **Fix:** at a change, the leader applies the new calendar's latest transition of today if that is further in the day
  than the logged phase.
- **Test:** `applies_transitions_that_a_change_moves_before_the_last_applied_one` in `lotus-partition`.
