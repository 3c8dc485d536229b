# A zone's failure during a replica move stopped the partition

- **Found by** the independent test of the cluster area.
- **Symptom.** A zone failed after a new replica in it had been promoted and before the old one had been demoted. The two healthy replicas waited until the zone returned. Nothing was lost.
- **Cause.** For at least one commit the group had four voters, two of them in that zone.
- **Fix.** That step is now a joint configuration: the old voter O and the new voter N share one vote. With the other voters K, a quorum is a majority of K + O and of K + N. It is stored as O and N being in both bit sets, which no earlier release wrote, so no encoding changes. N is paired with an unavailable voter, or else with the one in its zone.
  - [The argument](../membership-changes.md#joint-configurations) covers Raft and Recovery. Rejected: swapping in one step, which allows disjoint quorums, and demoting first, which tolerates the failure of neither other zone.
  - The same assumption, that a quorum is any majority of the voters, was in the offline check for missing logs, the selection of a sole survivor and the status.
  - A move no longer waits with four voters until the voters that stay are healthy. It ends once N is complete or O is unavailable, and is undone if only N fails, or if N is incomplete while another voter must be healed. It takes no more steps than before.
- **Tests.** `survives_the_failure_of_any_zone_at_every_step_of_a_replacement` and the five scenarios after it, with the planted bugs `SkipPairing`, `PairAcrossZones` and `CountOnePairedVoter`. Random seeds find the last one too.
