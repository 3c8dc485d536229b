# When half of the partitions stopped, the others accepted no login

Status: open only without the control group's quorum, or on a node that starts in the minority; no fix exists for those

- **Found by** the independent test of the cluster area.
- **Symptom.** Three of six nodes were killed. The twelve partitions on the others were healthy, but every login got `Move`.
- **Cause.** A node counted as isolated unless it reached a quorum of most partitions.
- **Fix.** Half is enough, because no other side of a cut can then offer more. The bug remains if over half of the
  partitions and of the nodes stop. The survivors then observe the same as the minority side of a cut, whose gateways
  must send their sessions to the majority. One of the two promises fails whatever they do at that login.
- **Rejected.** Accepting a session that returns after it has tried the other gateways would keep both. But the other side may
  have revoked its secret, and a partition on this side would execute its orders. Only the refusal prevents that.
- **Second fix.** No revocation can commit elsewhere while the survivors have the control group's quorum. Such a node is no longer isolated, so it also checks for missed records and cancels on disconnect, as a side with half of the partitions does.
  It still logs its sessions out once, and refuses each session's first login, because the others may only be cut off. `/ready` stays at 503 for the same reason.
  - A node that has been in the minority since its start stays isolated. In one run it has restarted beside dead nodes. In another it and its peers were removed, and run with old disks whose layout gives them that quorum. They observe the same until they reach a member, and the second must not trade.
  - Rejected: ending the isolation after a timeout. Every later login of a cut would then stay on the side with fewer partitions.
  - Cost: behind a cut, such a minority cancels the protected orders of the sessions that it no longer hears, in its own partitions.
- **Tests.** Those in crates/lotus-sim/src/tests/minorities.rs, and `is_not_isolated_when_half_of_the_groups_stop` in crates/lotus-transport/tests/transport/detection.rs.
  tests/known-issues/cluster/healthy_partitions_refuse_all_logins.py stops six of nine nodes with the control group, and shows what remains.

## An earlier reading

Verdict: holds in part.

- If the survivors lack the control group's quorum, it holds. The silent side may have revoked the secret, and a cut-off node must send such a connection no reports, so the refusal is the safe answer.
- If they have that quorum, no revocation can exist elsewhere. The only conflict is then with `Move`, and the rejected design resolves it: accept a session that returns after a `Move`. That is now the second fix.

## Proof for the rest

Nine nodes; the survivors hold a partition and no quorum of the control group. A session presents its secret to one of them.

| Run | The other six nodes | The login must be |
|---|---|---|
| A | are dead | accepted, because the healthy partitions must trade |
| B | are cut off, and have committed `revoke-login` of that session | refused, because [a cut-off node sends no reports until it has the changes that it has missed](../../docs/concepts/guarantees.md) |

In both runs the survivors have the same disks, get no message from the others, and get the same bytes from the member. `commits_a_revocation_unseen_by_a_minority_without_the_control_quorum` is run B.
A node that starts in a minority has the two runs of the second fix.

Attempts to refute it:

- **The command of run B is unconfirmed,** because it waits for every partition. So a survivor could exclude every *confirmed* revocation from its partition's ledger. But the change is committed, the command says so,
  and it is the operator's only means against a stolen secret during a cut. The thief would keep trading at the cut-off gateways. Two replicas behind a cut are also a far commoner fault than six dead nodes of nine.
- **A side with exactly half of the partitions does accept that login,** although the other half may have the control quorum. That is the first fix's price, and [the manual](../../docs/operators/reference-data.md) states it
  for a partition that trades while cut off. Extending it to every minority would remove this bug only by making that exception the rule.
- **A lease from the control group** would let a minority accept logins until it ends, and a revocation would wait for that. The dead nodes of run A renew no lease, so the refusal only starts later.
- **A revocation that needs every partition before it commits** makes run B impossible, but then no secret can be revoked while one partition is down.

## Second reading

Verdict: holds.

- The survivors observe the same in both runs. A lease only postpones the refusal, and a revocation that needs every partition is useless during an outage.
- It rests on the promise that a cut-off node sends no reports until it has the changes that it has missed. A side with exactly half of the partitions and no control quorum breaks that promise in run B.
  The operators' manual allows that for trading, but the guarantees do not for reports. That is a bug of its own, and no test shows it.
