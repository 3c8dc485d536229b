# A waiting command from a fast clock reverses a later one

Status: fixed

- **Found by** the review of the manual against the promises of 0.2.0, in which no safety property depends on a clock.
- **Symptom.** A release of a kill switch waits for a partition, and its machine's clock is 6 s fast. Another operator engages the switch 5 s later, and the node
  admits the release again. The manual limited the effect of clocks to 2 s. Within those, a later command from a slower clock also fails as reversed.
  It was shown on the node's ordering rule, not on real processes.
- **Cause.** [A node refuses a command](waiting_release_undoes_kill_switch.md) only if the operators' clocks say that it is the earlier one.
- **Fix.** [A release names what it releases](../operator-command-order.md), and no command carries a time.
- **Tests.** `keeps_a_kill_switch_that_is_engaged_while_a_release_waits` in `crates/lotus/tests/members/concurrent_commands.rs`, and
  `crates/lotus-sim/src/tests/trading_day/restrictions.rs`.
