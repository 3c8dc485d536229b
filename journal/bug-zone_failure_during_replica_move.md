# A zone's failure during a replica move stops the partition

Status: open

- **Found by** the independent test of the cluster area.
- **Symptom.** A zone fails after a new replica in it has been promoted and before the old one has been demoted. The two healthy replicas wait until the zone returns. Nothing is lost.
- **Cause.** For at least one commit the group has four voters, two of them in that zone.
- **Not fixed.** Three designs were examined, and none was built. Swapping the voters in one step allows disjoint quorums. Demoting first leaves two voters, which tolerate the failure of neither other zone. A joint configuration is right, but the stored configuration cannot encode it, and the proof of Recovery assumes steps of one voter.
- **Test.** `known_issue_zone_failure_during_replica_move`, an expected failure.
