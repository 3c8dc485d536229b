# A moderately slow disk of the leader delays a replay

Status: open

- **Found by:** the independent test of the fix of [slow_leader_disk_blocks_session](slow_leader_disk_blocks_session.md).
- **Symptom:** with 20 ms for each read, a session that replayed 400,000 reports had its orders refused for 10 s instead of 2.2 s.
- **Cause:** the leader asks the standbys only when one step of its scan is 2 s overdue, and each step took less.
- **No fix was built.** Counting from the replay's start would make every long replay scan on all three replicas, also with sound disks.
- **Test:** `known_issue_short_scan_steps_evade_hedge` in `lotus-sim`, which is expected to fail. It passes without the slow step.
