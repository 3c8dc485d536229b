# A replacement does not archive what a returning retiring replica supplies

Status: open

- **Found by** the independent test of drains.
- **Symptom.** A node dies during day 2, which its peers then remove. It is replaced, returns and supplies its part of that day, but no `incomplete-day-000002` appears.
  Nothing is lost: the replacement writes the copy after a restart, or before its own retention removes the day.
- **Cause.** A closed day counts as finished while its gap is unconfirmed, and filling the gap starts no copy.
- **Test.** `known_issue_backfilled_day_is_not_archived` in `crates/lotus-sim/src/tests/readiness.rs`.
