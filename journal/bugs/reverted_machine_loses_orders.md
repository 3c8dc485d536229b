# One reverted virtual machine loses an acknowledged trade

Status: open only where no clock shows the revert, or the process runs on through it

- **Found by** the independent test of the admitted area. 0.3.0 waited for every replica at each start, so this is a regression of 0.4.0.
- **Symptom.** A standby's machine is saved with its memory. A trade commits on it and the leader while the third node is down. The leader dies, the standby is reverted, and the third node starts. The two trade without that trade.
- **Cause.** The record in the machine's memory agrees with the old disk, so the replica [resumes](../restart-without-everyone.md) without the leader's answer.
- **Fix.** A revert takes the monotonic clock back too, and the guest then sets its wall clock forward. The record now has the offset between the two, and a start that finds it changed by over 0.5 s counts as a reboot. A running replica adopts a new offset after it has been current for an election timeout, so an ordinary step of the clock costs nothing later. Erasing a record is always safe.
  - Cost: a process that is down while the clock is set or the machine is suspended needs every voter, or `resume-without`.
  - Rejected: starting Recovery in a running replica at each step. The step can come seconds after the revert and the vote within milliseconds, and one correction of all clocks would stop every partition.
- **Second fix, for a start before the correction.** The record also has each peer's wall clock minus the own monotonic clock, from the heartbeats. An answer holds the id only if that offset has not grown by over 0.5 s, plus 400 ppm of the time since it was measured. Only a change counts, so no clock needs to be right, which had been the objection. The rule only removes holders, so the restart rule's argument is unchanged.
  - The monotonic clock is used, because a correction of the wall clock while the replica waits would otherwise hide the revert again.
  - A delayed heartbeat makes the peer's clock look early. So the record keeps a link's highest sample, and a waiting replica compares again at each tick.
  - Cost: a crashed process beside a dead node waits if the third node's clock was set forward since their last link. No message is added, and one sample for each peer and tick.
- **No complete fix exists.** Take the standby S, the third node T and the leader L. In the first run, S is killed at time t, L dies at once, and S and T start. In the second, S is saved at t, commits a trade with L, and is reverted to its state and clocks at t; L dies, and S and T start. T is down throughout, and its clock can be slow by the difference. Both nodes have the same disks, memory, clocks and messages. The first run must trade, because a crashed process rejoins beside a dead node, and the second must wait. Only giving up the first, as 0.3.0 did, decides both alike.
  - T's clock can be right if the hypervisor advances both clocks of S over the revert, or if only the files are put back, as in the tester's script. The two runs are then equal with every clock right.
  - A process that runs on through the revert, as in every release, sees what one sees whose machine was paused, and whose peers were down meanwhile. That one must vote, or a pause beside a dead node stops the partition. Entering Recovery when a peer's clock has advanced was rejected: one node that boots with a fast clock would stop both others.
- **Tests.** `waits_on_a_reverted_machine_whose_wall_clock_has_been_set`, `waits_on_a_reverted_machine_before_and_after_its_wall_clock_is_set`, `resumes_after_a_crash_beside_a_voter_whose_clock_is_wrong_or_has_drifted` and `resumes_after_a_crash_if_it_has_followed_its_leader_since_a_clock_step`. `known_issue_reverted_machine_loses_orders` is an expected failure. The tester's script only copies files, which changes no clock, so it still fails.

## Second reading

Verdict: holds.

- A start could always wait for the leader, as under 0.3.0. The fault model rules that out for the first run, in which every replica has kept its disk and memory, and it would not stop a process that runs on.
- Requiring that T was linked to L when S stopped fails too: T may be cut off from both during the trade, and that looks to T like the death of L beside a pause of S.
- A member's position or another node's committed position proves the loss and is already used, but neither need exist. A generation counter of the hypervisor would be a further partial witness, because not every hypervisor has one.
