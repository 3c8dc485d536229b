# A partition that returns from an outage waits while most nodes and the control group's quorum are down

Status: open

- **Found by:** the review of the fixes of trading days.
- **Symptom:** most of its replicas restart at once, or it loses its leader for over 2 s as the other nodes fail. It then elects a leader, but
  refuses orders until a majority of the control group's voters or of all nodes runs. P3 says that partitions do not need the control
  group.
- **Cause:** the [wait for a majority](isolated_partition_trades_revoked_firm.md).
- **Fix:** none keeps both promises. The replicas observe the same whether the other nodes are dead, or have revoked a firm behind a
  cut during the outage. P3 requires trading in the first case, and the revocation forbids it in the second. A timeout [was
  tried](reference_timeout_trades_revoked_firm.md). The cases in which the partition has evidence of its own are fixed: [a
  pause](paused_quorum_waits_for_control_majority.md), [restarts in turn](restarted_leader_waits_for_majority.md) and [a forced
  recovery](majority_lost_survivor_never_trades.md). The evidence of the first is only in memory, so a restart of [most
  replicas](paused_replica_skips_wait_for_revocation.md) loses it.
  - *Tried:* a prototype that keeps that evidence across restarts. It passes this bug's test, and fails
    `waits_for_a_revocation_although_its_replicas_stopped_during_an_earlier_cut`. The replicas observe the same in both tests.
    Stopping a cluster node by node would also store the evidence for its last partition.
- **Test:** `known_issue_returning_partition_waits_for_majority` in `lotus-sim` is expected to fail.

## Second reading

Verdict: holds.

- The revocation of the second run is unconfirmed, so trading might seem acceptable in both. But the manual promises that a partition that was down follows a change that half of the nodes and most control voters have, before it trades.
- Storing each revocation on a replica of every partition fails while all of those are down, which is the case here. A lease from the control group has expired in both runs.
- So the wait is the safe answer, and an operator can end it with a forced recovery. The proof covers a partition that returns from an outage, not one that has kept its leader.
