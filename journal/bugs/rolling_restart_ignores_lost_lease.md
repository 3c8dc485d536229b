# A rolling restart continued after losing its lease

- **Found by:** the independent test of the fixes of operators' commands, as a lead.
- **Symptom:** one that was suspended for 10 s could stop a node while a second command stopped another.
- **Cause:** it ignored the result of each renewal.
- **Fix:** it renews the leases directly before each stop. If that fails, or they may have expired since it got them, it releases them,
  waits for them again and repeats its checks. Cost: one round of calls per node. A suspension between that renewal and the stop needed [another fix](rolling_restart_stops_after_lost_lease.md).
- **Test:** `restarts_no_node_after_losing_the_lease` in `crates/lotus/tests/members/concurrent_commands.rs`.
