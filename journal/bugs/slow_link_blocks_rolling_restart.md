# `rolling-restart` never restarted the relay of a slow link

- **Found by:** the independent test of the availability area.
- **Symptom:** With a round trip of 60% of `order_deadline` between two nodes, the command timed out at the third.
- **Cause:** Two fixes together. One made the command wait for every relayed link, taking it for a cut one, and the other began
  to relay links that are only slow.
- **Fix:** The dialer already measures the direct path beside a relayed link. The link's status now has `has_direct_fallback`,
  which is true while that path answers within `order_deadline`, and the command then restarts the relay. It still waits if the
  path is cut or slower, because such a path cannot commit orders in time.
- **Test:** `restarts_the_relay_of_a_slow_link` and `does_not_restart_the_relay_of_a_cut_link` in
  `crates/lotus/tests/members/node_commands.rs`, and
  `reports_a_direct_fallback_only_while_its_round_trip_is_below_order_deadline` in `lotus-transport`.
