# A waiting `halt --all` undid a later `resume SYMBOL`

- **Found by:** the independent test of the fixes of operators' commands, as a lead.
- **Symptom:** both succeeded, and the instrument was halted.
- **Cause:** the nodes ordered `halt --all` only against `resume --all`.
- **Fix:** the leader omits the instruments that a later command has resumed. Refusing the halt would leave the others trading.
  Both the operators' clocks and the commands' ages must show that order, so a wrong clock exempts nothing. If they disagree, or the leader has missed the resume, the instrument is halted.
- **Test:** `keeps_a_resume_by_name_that_is_made_while_a_halt_of_all_waits` in `crates/lotus/tests/members/concurrent_commands.rs`.
