# A forced recovery never completed if a survivor's uncommitted entries had expired

- **Found by** the independent test of the voters area.
- **Symptom.** With one voter dead and one far behind, the partition did not resume, even after a forced recovery.
- **Cause.** Retention had removed the lagging replica's uncommitted entries from its source. It [kept them as a possible last copy](catch_up_discards_last_copy.md) and waited for the dead voter, which the restarted source had never seen ready.
- **Fix.** It does not wait for entries that a source lacks only because of retention. Nor does it wait while an override needs it for a quorum, because the operator has given up the silent voters.
  - Cost: in that last case, entries that only the abandoned voter could confirm stay missing from the history. The books include them.
- **Tests.** `completes_an_override_although_the_uncommitted_entries_of_a_survivor_have_expired`, and the tests of the planted bugs `AwaitExpiredTail` and `AwaitOverriddenVoter`. Seeds of the group simulation with fixed voters now end with a permanent failure and an override. The reproducing script was lost, so the fix has not been run against it.
