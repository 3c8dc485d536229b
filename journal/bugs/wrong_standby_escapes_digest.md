# A standby with other output can lead unchecked

Status: fixed from cluster version 5, apart from three cases that cannot be

- **Found by** a review of the code.
- **Symptom.** A standby whose output differs is elected before the leader's next digest, which comes every 250 ms. It leads, and the right replicas then stop as `output_differs`.
- **Cause.** A leader's digest is the reference, and nobody checked a new leader's.
- **Fix.** A new leader puts its digest to a vote of the other voters. It sequences requests at once, but applies no further entry before the votes, so members see none of its output.
  The query leaves before its first append, so the votes normally precede its first commit and cost nothing.

  | Votes | Result |
  |---|---|
  | A majority has its digest | It is the reference, and an objector stops at its next digest |
  | A majority differs, or the last leader | It stops |
  | Another objection | Both are *disputed*, and serve only after a majority's vote. Each recomputes its state once, from its last verified snapshot |
  | The objection lasts, and there is no majority | The partition waits for another voter, in the state `output_disputed` |

  A standby that has applied more than the new leader keeps its digest there, and the leader asks again when it has reached that entry. It does not serve meanwhile,
  because those entries can have requests. The first test of that path showed that it had sent their reports.
  A leader that succeeds itself needs no vote.
- **Why a lasting tie must wait.** The standbys X and Y have different code, which gives the entry E different outcomes. The leader publishes E and dies before its next digest. In one run it has the code of X, and in the other that of Y. X and Y have the same logs and messages in both, and a replay repeats each one's outcome. The first run needs X to lead, and the second Y.
- **A stop is stored.** After a restart of all nodes, two standbys that had stopped could outvote the leader whose output members had seen. A replica now stores the digest for which it has stopped,
  as an empty file that 0.4.0 ignores. Its next rebuild passes that entry, and it stops again if the digest is the same. A forced recovery voids the file.
  Cost: if the leader was the wrong one, such a standby needs an empty data directory, or the removal of that file.
- **What cannot be fixed.** In each case X cannot tell two runs apart. It must serve in the first, and must not in the second.

  | Case | What X observes in both | First run | Second run |
  |---|---|---|---|
  | X is elected, the old leader is dead, and Y rebuilds or lags for over 1 s | Y stores entries and has no digest | X has the old leader's output. One replica is down, so P3 requires orders within 1 s | X has other output |
  | X is elected before the upgrade is finalized, beside a replica Y of 0.4.0 | Y cannot decode a query, and answers no digest that it finds equal. So silence is all that X gets | The same | The same, and Y lags or has passed that entry |
  | X serves, and a difference arises in it | The standbys store the entry. They may apply it at any later time | X is right. A commit needs only a standby's disk, so it reports at once | X is wrong |

  The first case is a conflict with P3. Waiting for Y would close it, at the price of an outage as long as a rebuild after every such failover, although no defect is known that causes a difference.
  A leader therefore does not wait for a standby that rebuilds, and for one `order_deadline` for one that lags. A late objection within two ticks still counts.
  Before the finalization, two replicas of this release do not vote either, because every node then sends only what 0.4.0 can read. In the third case the standbys stop, because members have seen the leader's output.
- **The first attempt,** in commit `d84090f1`, served during the vote, let the leader win a lasting tie, and rebuilt both replicas at the first objection. Two tests failed with it, because its frames change the simulator's random choices.
  One had met [another bug](order_after_failover_waits_for_fence.md). Rebuilding only the leader would be worse than no vote: if the standby is the wrong one, it then leads unchecked.
- **Tests** in `crates/lotus-sim/src/tests/ledger_failures.rs`: `sends_no_report_from_a_new_leader_with_other_output`, `sends_no_report_from_a_wrong_survivor_that_has_missed_a_commit_notice`,
  `repairs_whichever_of_two_survivors_has_other_output_at_an_election`, `waits_with_a_lasting_difference_until_the_old_leader_returns_to_vote` and `keeps_its_leader_beside_a_returning_standby_with_other_output`.
  In those the vote precedes the first commit. `holds_the_reports_of_a_leader_that_commits_before_the_vote` fails without the wait, and `holds_the_reports_of_a_leader_whose_standby_has_passed_the_queried_entry`
  without the second query or with a leader that serves until then. `keeps_both_standbys_stopped_if_a_restart_gives_them_the_same_output` tests the stored stop.
  `known_issue_wrong_standby_escapes_digest` shows the limit with a standby that rebuilds.

## Second reading

Verdict: holds in part.

- A lasting tie must wait, and the second row holds beside a replica of 0.4.0.
- The first row holds only if P3 covers a partition whose second survivor has no state. Waiting for that replica is a fix, which costs availability.
- No row covers two replicas of this release before the finalization. They could negotiate the vote for their link, and that fix is left.
- The third row holds while a leader reports after one round of replication. A majority's digest before each report would end it, at the cost of [a second round](panic_waits_for_missing_replica.md).
