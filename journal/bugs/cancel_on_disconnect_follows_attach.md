# Cancel on disconnect fires less than a grace period after an attach

Status: fixed

- **Found by:** seeds 95102229 and 95100389 of `lotus sim --mode cluster`, 2 of 10,000.
- **Symptom:** under overlapping faults, a partition canceled a session's orders 80 and 23 ms after it had logged that session's attach. The grace period was 300 ms.
- **Cause:** the checker was wrong. The promise counts from the end of the last connection, and the checker took the attach's log time as a lower bound of that end.
  In both seeds the partition had been unavailable, and logged the attach only after its connection had closed.
- **Fix:** the simulator's members record the intervals in which they have no socket at all. Only an attach that is logged inside one counts from that interval's start.
  Every other cancel is checked as before, so the check accepts nothing new but cancels that follow a whole grace period without a connection.
  Intervals between logins would be too lenient: a FIX logon attaches before its client learns of it.
- **Tests:** `counts_a_grace_period_from_the_close_only_for_an_attach_that_is_logged_while_offline` plants early cancels, and
  `counts_the_grace_period_from_a_close_that_precedes_its_logged_attach` runs the two seeds.

Counting the grace period from a late attach was considered again, and rejected. The promise counts from the close, so the venue would then cancel late, and a partition that
[returns from an outage](returning_partition_trades_disconnected_orders.md) would trade those orders. The case in which the connection is still open
[was a bug of the venue](slow_disks_cancel_connected_sessions_orders.md).

A second reader agreed, by reading, that the promise counts from the last connection. The check does not cover the extra time after a disconnect that the venue causes.
