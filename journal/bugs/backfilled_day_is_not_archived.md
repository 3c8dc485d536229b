# A replacement does not archive what a returning retiring replica supplies

Status: fixed

- **Found by** the independent test of drains.
- **Symptom.** A node dies during day 2, which its peers then remove. It is replaced, returns and supplies its part of that day, but no `incomplete-day-000002` appears.
  Nothing is lost: the replacement writes the copy after a restart, or before its own retention removes the day.
- **Cause.** A closed day counts as finished while its gap is unconfirmed, and filling the gap starts no copy.
- **Fix.** With a [logged boundary](../retention-boundary.md) there are no unconfirmed gaps: a day has expired, with two archived copies, or its copy waits for the backfill. The work also starts again when a lost gap is filled.
- **Test.** `archives_a_day_whose_last_holder_returns_after_its_replacement` in `lotus-sim`.
