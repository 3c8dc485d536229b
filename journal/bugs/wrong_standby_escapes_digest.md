# A standby with other output can lead unchecked

Status: open

- **Found by** a review of the code.
- **Symptom.** A standby whose output differs is elected before the leader's next digest, which comes every 250 ms. It leads, and the right replicas then stop as `output_differs`.
- **Cause.** A leader's digest is the reference, and nobody checks a new leader's.
- **Fix.** None yet. With the old leader dead, the two survivors see two different digests and cannot tell which one members have seen; more frequent digests only shorten that window. The safe rule is that a new leader serves only after a quorum has its digest. That adds a round trip to each failover, and stops the partition while the other survivor rebuilds. It was not built. The replicas that stop [keep their unverified snapshots under another name](diverged_replica_spreads_files.md).
- **An attempt, in commit `d84090f1`, which the next commit removes.** A new leader served at once, and put its first digest to a vote of the other voters. On an objection both replicas set aside their unverified files and rebuilt, and a majority decided a difference that remained. In the simulator that repaired a wrong survivor whichever of the two was elected, and stopped only the wrong replica once the old leader returned.
  - Its frames change the simulator's random choices, and seed 59 of `accepts_an_order_that_races_the_end_of_the_leaders_link_once_and_in_order` then exceeded its limit of syncs. Of 300 seeds with four threads, three did with the vote and one without it, which points to [an open bug](order_after_failover_waits_for_fence.md) and not to the vote. That bug must be fixed first. One overload test failed with it too, and was not analysed.
  - Rebuilding only the leader would be worse than no vote: if the standby is the wrong one, it then leads unchecked.
- **No fix exists for a lasting tie.** The standbys X and Y have different code, which gives the entry E different outcomes. The leader publishes E and dies before its next digest. In one run it has the code of X, and in the other that of Y. X and Y have the same logs and messages in both, and a replay repeats each one's outcome. The first run needs X to lead, and the second Y.
- **Test.** `known_issue_wrong_standby_escapes_digest` in `lotus-sim`.
