# A moderately slow disk of the leader delays a replay

Status: fixed

- **Found by:** the independent test of the fix of [slow_leader_disk_blocks_session](slow_leader_disk_blocks_session.md).
- **Symptom:** with 20 ms for each read, a session that replayed 400,000 reports had its orders refused for 10 s instead of 2.2 s.
- **Cause:** the leader asked the standbys only when one step of its scan was 2 s overdue, and each step took less. It also forgot a slow step, so each one could cost that time again.
- **Fix:** a step is overdue after 250 ms, and after an overdue step the next is hedged at once. A slow disk thus costs a replay one delay.
  Counting from the replay's start was rejected, because every long replay would scan on all three replicas.
- **Cost:** a replay that has no recorded output, or waits 250 ms for its turn, also scans on the standbys, at low CPU priority.
- **Test:** `replays_from_a_standby_while_a_step_of_the_leader_is_moderately_slow` in `lotus-sim`. `completes_a_replay_during_which_the_disk_of_the_leader_hangs` and `replays_a_missed_fill_while_a_long_replay_waits_for_its_job`
  had relied on the 2 s to keep a replay waiting. They now occupy the standbys too, and the first also asserts the hand-over.
