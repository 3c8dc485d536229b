# A standby with other output can lead unchecked

Status: fixed from cluster version 5, apart from the limits below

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

  A standby that has applied more than the new leader keeps its digest there, and the leader asks again when it has reached that entry. That costs one round trip.
  A leader that succeeds itself needs no vote.
- **Why a lasting tie must wait.** The standbys X and Y have different code, which gives the entry E different outcomes. The leader publishes E and dies before its next digest. In one run it has the code of X, and in the other that of Y. X and Y have the same logs and messages in both, and a replay repeats each one's outcome. The first run needs X to lead, and the second Y.
- **Limits.**
  - A leader does not wait for a standby that rebuilds, and only for one `order_deadline` for one that lags, because a commit needs only their disks. It then serves unchecked. A late objection within two ticks still counts.
  - A difference that arises in a serving leader makes the standbys stop, because members have seen its output. That stop is not stored.
- **The first attempt,** in commit `d84090f1`, served during the vote, let the leader win a lasting tie, and rebuilt both replicas at the first objection. Two tests failed with it, because its frames change the simulator's random choices.
  One had met [another bug](order_after_failover_waits_for_fence.md). Rebuilding only the leader would be worse than no vote: if the standby is the wrong one, it then leads unchecked.
- **Tests** in `crates/lotus-sim/src/tests/ledger_failures.rs`: `sends_no_report_from_a_new_leader_with_other_output`, `sends_no_report_from_a_wrong_survivor_that_has_missed_a_commit_notice`,
  `repairs_whichever_of_two_survivors_has_other_output_at_an_election`, `waits_with_a_lasting_difference_until_the_old_leader_returns_to_vote` and `keeps_its_leader_beside_a_returning_standby_with_other_output`.
  In all of them the vote precedes the first commit, so none fails without the wait for it, or without the second query.
  `known_issue_wrong_standby_escapes_digest` shows the limit with a standby that rebuilds.
