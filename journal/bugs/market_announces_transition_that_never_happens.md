# The market announced a transition that it then omitted

- **Found by:** the independent test of the rules area.
- **Symptom:** after the open of a trading market was postponed, `lotus admin market` named a pre-open that never came.
- **Cause:** the announcement and `enter_stage` each had their own rule for which stages apply.
- **Fix:** both use `is_stage_effective`. The announcement also omits a repeated stage whose phase the market has.
- **Test:** `announces_no_opening_phase_that_a_started_day_omits` in `lotus-days`.
