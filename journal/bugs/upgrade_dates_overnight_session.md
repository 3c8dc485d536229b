# The upgrade from 0.1.0 counts as the opening of an overnight session

Status: open

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** a venue of 0.1.0 without a schedule is upgraded and closed. A first schedule whose hours have begun on that date leaves it closed.
- **Cause:** [an earlier fix](first_schedule_reopens_closed_new_venue.md) dates the first session by the venue's first settings, which the upgrade imports.
  That fix stays, because a closed day that trades again is worse than one that waits for `lotus admin phase`.
- **No fix was built.** Format 1 does not record when an operator opened the session, so ignoring this close would bring back
  [upgrade_forgets_operator_phase](upgrade_forgets_operator_phase.md) for a session of that date.
- **Test:** `known_issue_upgrade_dates_overnight_session` in `lotus-partition`, which is expected to fail.
