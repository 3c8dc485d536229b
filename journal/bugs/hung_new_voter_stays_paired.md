# A new voter with a hung disk stayed paired with the voter that it replaced

- **Found by** the independent test of the voters area.
- **Symptom.** The pair's shared vote was unusable, so the failure of one other voter stopped the partition.
- **Cause.** The leader undid a replacement only if the new voter was unavailable, and a stalled replica counts as available.
- **Fix.** A stalled voter ranks between an unavailable and a healthy one when a pair is selected or ended, and healing can undo a pair for it. A complete old voter leaves only after the new one has synced the joint configuration, because a hang is reported with a delay.
  - Cost: that step waits for one sync of the new voter. Trading does not.
- **Tests.** `keeps_the_old_voter_if_the_disk_of_the_new_one_hangs_while_they_are_paired`, and the other tests of the planted bugs `KeepStalledVoter` and `DemoteBeforeSync`. The reproducing script was lost, so the fix has not been run against it.
