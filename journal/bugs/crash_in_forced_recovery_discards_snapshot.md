# A forced recovery discarded a snapshot that a survivor was still storing

Status: fixed

- **Found by** group seed 21,000,032,324.
- **Symptom.** One replica is lost for good, and damage has emptied the log of the second. The third has a log that ends at entry 24, and has just received the snapshot at 36 in a catch-up.
  The recovery continued from entry 24 and discarded the snapshot, although it promises to lose only what no reachable replica holds.
- **Cause.** The command chose between a majority's logs and a [snapshot](damaged_survivor_rebuilds_forever.md) from the replicas' statuses. While a slow disk still stores a snapshot or the entries after it, the status shows neither. The override then raised the
  fork count, which marks every snapshot beyond the log as possibly discarded. The crash only removed the job that would have attached entries to it; without such a job no crash is needed.
- **Fix.** A replica reports the last index that its pending updates store. The command changes nothing while that is beyond the commit index of every running replica of the group, and fails at its timeout with the node's name.
  Nothing new can arrive afterwards, because an override needs the other replicas to be unreachable. The same wait covers `--majority-lost` with two survivors of five, where pending entries could lose to a shorter log.
  - Rejected: a refusal by the storing replica alone. The other survivor's override raises the term, and the first Raft message of that term discards the snapshot too.
- **The simulation** had required a snapshot only of a sole survivor, and its operator never chose one for a majority. In a quarter of the seeds it now uses the command's own rules for both. The others keep the old operator, because only that makes replicas discard a later snapshot often: one seed in 350 then catches the planted bug `KeepUnreachedSnapshot`. The first is now 530, so the search checks it instead of the first 500.
  In this seed the second replica turned out to have an even later snapshot, which the real command would have chosen. So the seed passes without the wait, and only the directed test shows the bug.
- **A second cause.** That stricter check failed in one of 10,000 seeds. A holder offered its snapshot only if the available voters were no quorum, and counted itself among them even during its Recovery. Beside one lagging
  survivor that had not restarted, the command therefore discarded the snapshot. The holder now counts only if it is available.
- **Tests.** `forces_a_sole_voter_from_its_snapshot_beside_a_lagging_survivor_that_has_not_restarted`, `keeps_a_snapshot_that_a_slow_disk_stores_only_after_the_command_has_started` and `waits_for_pending_entries_only_if_no_replica_of_their_group_has_committed_them`.
