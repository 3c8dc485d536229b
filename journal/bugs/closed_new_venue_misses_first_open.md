# A new venue that was closed before any order stays closed at a first schedule

Status: open

- **Found by:** the independent test of the fixes of operators' tools.
- **Symptom:** a venue is created and closed. Hours that have already begun on that date leave it closed, although it has never traded.
- **Cause:** [an earlier fix](first_schedule_reopens_closed_new_venue.md) counts the creation as an opening. That fix stays, because a closed day that trades
  again is worse than one that waits for `lotus admin phase`.
- **Why it is open:** the two cases differ only in whether an order arrived, and each partition knows only its own. Deciding by that would open the
  partitions without orders beside closed ones. Both uniform rules were built, and each has one of the two bugs.
- **Test:** `known_issue_closed_new_venue_misses_first_open` in `lotus-partition`, which is expected to fail. The exhaustive test of schedule changes
  models a venue that has traded.
