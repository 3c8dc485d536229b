# Cancel on disconnect fires less than a grace period after an attach

Status: open

- **Found by:** seeds 95102229 and 95100389 of `lotus sim --mode cluster`, 2 of 10,000. It was not shown on real processes.
- **Symptom:** under overlapping faults, a partition cancels a session's orders 80 and 23 ms after it has logged that session's attach. The grace period is 300 ms.
- **Cause:** not determined. In the first seed the member had been paused for 665 ms, and an election had just ended, so the attach may merely have been logged late
  and the check be wrong. The second, a FIX session that reconnects often, is unexplained. The check is unchanged.
- **Attempt:** none.
- **Test:** `known_issue_cancel_on_disconnect_follows_attach` in `lotus-sim`, which is expected to fail.
