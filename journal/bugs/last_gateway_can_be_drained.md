# Two concurrent drains left no gateway

- **Found by:** the independent test of the cluster area.
- **Symptom:** Both commands succeeded, and no gateway accepted an order.
- **Cause:** Each node checked its own copy of the layout before it submitted the change.
- **Fix:** The change names the gateways, and the control leader requires that one of them stays active. A gateway that is down
  does not count when a running one is drained.
- **Test:** `refuses_the_second_of_two_drains_that_each_counted_on_the_other_gateway` in
  `crates/lotus-placement/src/planner/tests.rs`.
