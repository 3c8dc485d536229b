# A forced replica reused indexes that its archive held

- **Found by** the override phase of the group simulation, seed 52165. A review found the cases with a running job.
- **Symptom.** The forced replica committed new entries at archived indexes, and then panicked.
- **Cause.** A job of a catch-up extended the archive beyond the log, and the override did not know of it. A restarted replica process forgot the jobs of its predecessor. A forced recovery with a quorum of survivors ignored even the jobs that a survivor knew of.
- **Fix.** No replica takes part in an override while entries from before it can still reach its archive.
  - A restarted process queues an empty update behind the jobs of its predecessor. That update counts as pending, so the replica refuses to become the sole voter, and its result aligns the log with the archive.
  - A replica with such a pending append does not campaign, and drops Raft messages, in a term with a higher fork count. It then has the longest log and wins the election. If the others are a quorum without it, it finds that it has diverged.
  - The first fix read the archive's end when the operator's command arrived. It missed a job that was still running, and the survivors that the command did not reach. It was removed.
  - Cost: an override waits for a survivor's pending archive write.
- **Tests.** `forces_a_sole_voter_after_the_entries_that_a_job_of_its_crashed_process_archives` uses the real process and archive. The scenarios in `pending_jobs.rs` have the planted bugs `ForgetPendingUpdates` and `IgnorePendingAppend`. In a quarter of the group seeds, the survivors' jobs outlast the operator's command.
