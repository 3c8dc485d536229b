# A failover can exceed one second

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** Gaps of 1.0 to 2.1 s on oversubscribed hosts, one of them with a slow standby. In the [30-minute fault check of five replicas](../final-check-0.4.0.md#the-final-runs),
  on a busy host, 110 gaps exceeded 1 s and the longest lasted 3.5 s. The four that it printed followed the loss or rollback of two disks at once. Their cause is not diagnosed.
- **Causes.** The simulator separates three. Its standby had links delayed by 3 ms, and the leader was paused under 1,000 requests/s.
  1. *A node that pauses repeatedly suspected nobody.* Each local pause of 30 ms restarted the wait of one failure timeout. A node that never ran for 60 ms
     at a time was left with Raft's backstop, whose 500 ms are counted in ticks that the pauses stretch.
  2. *The only remaining quorum cannot commit in time.* With syncs of 50 ms a successor serves after 270 to 325 ms, and answers cancels after 370 to 535 ms.
     Cancels bypass the commit window, so with a flow of them its oldest entry is always older than `order_deadline`, and every order is refused until the
     old leader returns. Without cancels, orders are accepted within 525 ms. This is what the script shows, also without its busy loops: one second had no
     accepted order and 146 answered cancels.
  3. *Slow syncs add up.* The pre-vote, the vote, the first entry and the fence each wait for the slow disk, often behind another write. With syncs of 150 ms
     the first answer takes 1.0 to 1.1 s. If the slow standby is the preferred successor, it wins and hands over at once, which makes that 1.4 to 1.6 s.
     No run had a split vote.
- **Fix of the first.** A voter is also suspected once it was silent, without any input, at consecutive ticks that would span more than the timeout.
  A pause of any length is one tick, so a host that pauses all its nodes still causes no suspicion. The longest time without a serving leader in 12 seeds,
  with survivors that run for about 3 ms between pauses:

  | Pauses up to | Before | After |
  |---|---|---|
  | 50 ms | 765 ms | 556 ms |
  | 50 ms, and syncs of 50 ms | 874 ms | 759 ms |
  | 100 ms | 1,069 ms | 754 ms |

  With pauses of up to 100 ms, members still have gaps of 1.5 s or more between answers. Those pauses exceed the failure timeout, so both survivors fail too.
- **Failed attempt.** At first only a tick could reset the count. A link that started and ended between two ticks went unnoticed, so 30 pauses of 400 ms of the
  whole host gave each node 50 false suspicions. Every heartbeat now resets it.
- **Not fixed.** The second and third need two faults in one group. Admitting orders in the second would acknowledge each after at least ten deadlines,
  against the promise that none is accepted late; a longer `order_deadline` admits them. The third shrinks only with fewer or faster syncs. No change was tried for either.
- **Tests.** `suspects_a_failed_voter_although_the_local_node_never_runs_for_a_timeout`, `suspects_nobody_while_the_whole_host_pauses_repeatedly`
  and `does_not_suspect_a_returned_node_because_of_a_local_pause_before_the_next_tick`.
  The known-issue script `failover_exceeds_one_second.py` shows the second cause.
