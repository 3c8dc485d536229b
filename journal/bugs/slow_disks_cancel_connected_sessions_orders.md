# Slow disks canceled a connected session's orders

- **Found by:** the independent test of the record area.
- **Symptom:** While every sync took 1.5 s, a session changed its gateway within milliseconds, and lost its day orders after its grace period.
- **Cause:** A connection has a lease only once a partition has attached it, and the venue counted as available whenever any partition had a leader.
- **Fix:** From cluster version 5, gateways announce the logins that wait for an attach, and a leader with slow commits defers the cancel of those sessions. A lease at `LoginAccepted` was rejected, because refused logins would postpone the cancel again. The first attempt counted slow commits as an outage, which [stopped every cancel](slow_commits_disable_cancel_on_disconnect.md).
- **Test:** `keeps_the_orders_of_a_client_whose_attach_waits_for_slow_disks` in `crates/lotus-sim/src/tests/disconnect.rs`.
