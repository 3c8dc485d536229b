# Open: `refused_logins_postpone_cancel_on_slow_disks`

- **Found by:** a review of the fix of [slow_commits_disable_cancel_on_disconnect](slow_commits_disable_cancel_on_disconnect.md).
- **Symptom:** While commits take over 250 ms, a FIX engine that keeps sending refused logons keeps its closed session's orders from being canceled.
- **Cause:** A gateway announces a logon before it has read the session's checkpoint, and the leader then defers the cancel until 1 s after the refusal. Native logins with a position that is too high did not show it.
- **Fix:** none yet, and none has been tried. The deferral could be limited to logins that began within the grace period.
- **Test:** `known_issue_refused_logins_postpone_cancel_on_slow_disks` in the simulator, which is expected to fail.
