# A waiting command from a fast clock reverses a later one

Status: open

- **Found by** the review of the manual against the promises of 0.2.0, in which no safety property depends on a clock.
- **Symptom.** A release of a kill switch waits for a partition, and its machine's clock is 6 s fast. Another operator engages the switch 5 s later, and the node
  admits the release again. The manual limited the effect of clocks to 2 s. Within those, a later command from a slower clock also fails as reversed.
  It was shown on the node's ordering rule, not on real processes.
- **Cause.** [A node refuses a command](waiting_release_undoes_kill_switch.md) only if the operators' clocks say that it is the earlier one.
- **Fix considered, but not built.** The commands' ages could decide alone beyond 2 s. But a request that has waited in a paused node's socket looks younger
  than it is, so that node would refuse the later kill switch although all clocks are right. A sound order needs a number from the control group, without which a kill switch must still work.
- **Test.** `known_issue_operator_clocks_misorder_commands` in `crates/lotus-admin/src/command_order.rs`. It passes with an offset of 4 s.
