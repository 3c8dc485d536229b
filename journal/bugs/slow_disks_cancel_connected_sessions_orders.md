# Slow disks canceled a connected session's orders

- **Found by:** the independent test of the record area.
- **Symptom:** While every sync took 1.5 s, a session changed its gateway within milliseconds, and lost its day orders after its grace period.
- **Cause:** A connection has a lease only once a partition has attached it, and the venue counted as available whenever any partition had a leader.
- **Fix:** While every partition that a node leads has a proposal that waits for over 500 ms, that node counts an outage. An idle partition is never slow, so an idle venue cancels. A lease at `LoginAccepted` was rejected, because refused logins would postpone the cancel again. Cost: no cancel on disconnect while such commits last, and the usual extra time afterwards.
- **Test:** `keeps_the_orders_of_a_client_whose_attach_waits_for_slow_disks` in `crates/lotus-sim/src/tests/disconnect.rs`.
