# A zone's loss stops a group that is between three and five voters

Status: open

- **Found by** a review of [the design of five replicas](../five-replicas.md#growing-and-shrinking).
- **Symptom.** A group that has four voters stops if the zone with two of them fails, until that zone returns. Three or five voters survive any zone.
- **Cause.** A step changes one voter, so the group passes through 2+1+1.
- **Fix.** Open. The leader promotes the fourth voter only when the fifth is ready, which leaves about three commits. Not tried: a joint configuration of the three and the five.
- **Test.** `known_issue_replica_change_stops_at_zone_failure` in `lotus-replication`.
