# A late change of the hours repeated the opening

- **Found by:** the independent test of the core, with cuts on six nodes.
- **Symptom:** a partition that had been cut off during a change of `end_of_day` left the operator's closing auction and traded.
- **Cause:** new hours return a partition to the stage at the time of the change, so that postponed stages apply again. A partition that got them late also repeated the stages since then.
- **Fix:** from rules version 5 the ledger records when an operator last set a phase, and repeats no stage that precedes it. Using the time of the copy's arrival was rejected: a partition
  that an operator has reopened would then miss a postponed close that passed during the cut.
- **Test:** `repeats_no_stage_that_an_operators_phase_has_followed_at_a_late_change_of_hours` in `lotus-ledger`.
