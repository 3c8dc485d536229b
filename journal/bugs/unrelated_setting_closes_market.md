# An unrelated setting closed the market and uncrossed its auction

- **Found by:** the independent test of the venue.
- **Symptom:** after a first schedule between `close` and `end_of_day`, any `set` closed a market that an operator had opened.
- **Cause:** a close starts no day, so each change found it unapplied.
- **Fix:** [the rule for a change](schedule_change_reopens_closed_day.md) applies no transition that the previous calendar has had too.
- **Test:** `repeats_no_close_of_a_first_schedule_at_an_unrelated_change` in `lotus-partition`.
