# A waiting release undid a later kill switch

- **Found by:** the independent test of the operator's tools.
- **Symptom:** both commands waited for a failover and succeeded, and the firm traded in that partition.
- **Cause:** nothing ordered two commands, and the new leader got their repetitions in any order.
- **Fix:** each request carries its command's start. Every node gets every request, remembers the last command for each subject, and refuses an
  earlier one with another value. That also covers halts, phases and reference prices. A base state, as for reference changes, was rejected:
  a partition without a leader cannot be read. Cost: within 2 s of an opposite command from a faster clock, a command fails and must be repeated.
  The record is in memory, so it lasts while one node that received the later command runs, or while that command repeats.
- **Test:** `keeps_a_kill_switch_that_is_engaged_while_a_release_waits` in `crates/lotus/tests/members/concurrent_commands.rs`.
