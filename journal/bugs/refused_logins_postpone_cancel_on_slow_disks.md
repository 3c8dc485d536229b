# Refused logons postponed cancel on disconnect while commits were slow

Status: fixed

- **Found by:** a review of the fix of [slow_commits_disable_cancel_on_disconnect](slow_commits_disable_cancel_on_disconnect.md).
- **Symptom:** While commits took over 250 ms, a FIX engine that kept sending refused logons kept its closed session's orders from being canceled.
- **Cause:** A gateway announces a logon before it has read the session's checkpoint, and each one deferred the cancel anew.
- **Fix:** The leader records the login that waits when the cancel first falls due, and ignores later ones until the session has another lease. They began after the grace period, so with fast commits they would have come too late as well.
- **Test:** `cancels_in_time_while_commits_are_slow_and_logons_are_refused` in the simulator.
