# One reverted virtual machine loses an acknowledged trade

Status: open, narrowed

- **Found by** the independent test of the admitted area. 0.3.0 waited for every replica at each start, so this is a regression of 0.4.0.
- **Symptom.** A standby's machine is saved with its memory. A trade commits on it and the leader while the third node is down. The leader dies, the standby is reverted, and the third node starts. The two trade without that trade.
- **Cause.** The record in the machine's memory agrees with the old disk, so the replica [resumes](../restart-without-everyone.md) without the leader's answer.
- **Fix.** A revert takes the monotonic clock back too, and the guest then sets its wall clock forward. The record now has the offset between the two, and a start that finds it changed by over 0.5 s counts as a reboot. A running replica adopts a new offset after it has been current for an election timeout, so an ordinary step of the clock costs nothing later. Erasing a record is always safe.
  - Cost: a process that is down while the clock is set or the machine is suspended needs every voter, or `resume-without`.
  - Not detected: a process that runs on through the revert, as in every release, and one that starts before the clock is corrected.
  - Rejected: starting Recovery in a running replica at each step. The step can come seconds after the revert and the vote within milliseconds, and one correction of all clocks would stop every partition. Comparing with the peers' wall clocks would cover a start before the correction, but makes every restart depend on synchronized clocks; it was not built.
- **No complete fix exists.** Take the standby S, the third node T and the leader L. In the first run, S is killed at time t, L dies at once, and S and T start. In the second, S is saved at t, commits a trade with L, and is reverted to its state and clocks at t; L dies, and S and T start. T is down throughout, and its clock can be slow by the difference. Both nodes have the same disks, memory, clocks and messages. The first run must trade, because a crashed process rejoins beside a dead node, and the second must wait. Only giving up the first, as 0.3.0 did, decides both alike.
  - The proof needs a second fault, T's slow clock. With T's clock right the runs differ, so for a start before the correction a fix exists: the comparison of wall clocks above, which is not built.
- **Tests.** `waits_on_a_reverted_machine_whose_wall_clock_has_been_set` and `resumes_after_a_crash_if_it_has_followed_its_leader_since_a_clock_step`. `known_issue_reverted_machine_loses_orders` is an expected failure. The tester's script only copies files, which changes no clock, so it still fails.
