# A partition whose commits had stalled followed the old schedule

- **Found by:** the independent test of the core area.
- **Symptom:** it entered a closing auction that had been postponed 5 s earlier.
- **Cause:** the leader planned from the applied settings, and proposed the transition behind their uncommitted change.
- **Fix:** it proposes no transition while its node has a change of the schedule that the ledger lacks. A transition that coincides with
  such a change is late by that commit.
- **Test:** `makes_no_transition_that_an_uncommitted_change_of_the_schedule_has_removed` in `lotus-sim`.
