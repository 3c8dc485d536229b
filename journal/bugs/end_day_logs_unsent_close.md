# Each `end-day` logged a close that nobody had sent

- **Found by:** the independent test of the schedule and command fixes, as a lead.
- **Symptom:** every node logged an operator's `SetPhase`.
  This was a regression of [waiting_end_day_ends_later_day](waiting_end_day_ends_later_day.md), and never released.
- **Cause:** the check for a later command was sent as a market request that no partition gets.
- **Fix:** it has its own route, which logs the start of an end of day.
- **Test:** `logs_no_change_of_the_phase_for_an_end_of_day` in `crates/lotus/tests/members/concurrent_commands.rs`.
