# Excess orders got a firm's cancels and kill switch refused

- **Found by** the independent test of the overload area.
- **Symptom.** 84 of 100 cancels and the kill switch got `Overloaded`.
- **Cause.** The limit for cancels was four times that for orders, which slow orders shrink to 4.
- **Fix.** Cancels have their own limit, of at least 128, which only they adjust. Each session may exceed it by one
  mass cancel and one kill switch.
- **Test.** `stops_a_backlog_of_orders_and_keeps_room_for_cancels` in crates/lotus-gateway/src/window/tests.rs, and
  `admits_one_kill_switch_beyond_a_full_window` in crates/lotus-sim/src/tests/requests.rs.
