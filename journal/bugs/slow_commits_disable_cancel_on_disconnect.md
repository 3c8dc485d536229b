# Slow commits turned cancel on disconnect off

- **Found by:** the independent test of the logins area.
- **Symptom:** While every sync took 0.6 s, a closed session's orders kept trading for as long as that lasted.
- **Cause:** The first fix of [slow_disks_cancel_connected_sessions_orders](slow_disks_cancel_connected_sessions_orders.md) counted slow commits as an outage for every session, although the partition went on matching.
- **Fix:** Slow commits are no outage. From cluster version 5, a gateway announces each login that waits for its first attach, FIX logons before their checkpoint included. A leader defers only that session's cancel, only for an epoch above the holder's, and only within 1 s of a commit that took over 250 ms. So a refused login still postpones nothing while commits are fast. Closing the `DisconnectGate` was rejected, because slow disks would then stop all trading. Costs: while commits are slow, each login with a higher epoch defers the cancel until 1 s after its refusal or close. Under cluster version 4 no login is announced, as in 0.4.0.
- **Test:** `cancels_in_time_while_commits_are_slow` in `crates/lotus-sim/src/tests/disconnect.rs`.
