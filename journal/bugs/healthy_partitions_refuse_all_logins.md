# When half of the partitions stopped, the others accepted no login

Status: open

- **Found by** the independent test of the cluster area.
- **Symptom.** Three of six nodes were killed. The twelve partitions on the others were healthy, but every login got `Move`.
- **Cause.** A node counted as isolated unless it reached a quorum of most partitions.
- **Fix.** Half is enough, because no other side of a cut can then offer more. The bug remains if over half of the
  partitions and of the nodes stop. The survivors then observe the same as the minority side of a cut, whose gateways
  must send their sessions to the majority. One of the two promises fails whatever they do at that login.
- **Rejected.** Accepting a session that returns after it has tried the other gateways would keep both. But the other side may
  have revoked its secret, and a partition on this side would execute its orders. Only the refusal prevents that.
- **Test.** `is_not_isolated_when_half_of_the_groups_stop` in crates/lotus-transport/tests/transport/detection.rs.
  tests/known-issues/cluster/healthy_partitions_refuse_all_logins.py now stops six of nine nodes, and shows what remains.

## Second reading

Verdict: holds in part.

- If the survivors lack the control group's quorum, it holds. The silent side may have revoked the secret, and a cut-off node must send such a connection no reports, so the refusal is the safe answer.
- If they have that quorum, no revocation can exist elsewhere. The only conflict is then with `Move`, and the rejected design resolves it: accept a session that returns after a `Move`. That part has a fix.
