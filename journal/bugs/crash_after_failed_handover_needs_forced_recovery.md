# A crash after a failed hand-over made an intact disk count as outdated

- **Found by:** the independent test of the core. Release 0.4.0 has it too.
- **Symptom:** Beside a dead replica the partition stayed stopped, and `resume-without` refused the disk.
- **Cause:** When an unused reservation ends, a replica writes its lower term again. The machine's record fell only when that write had completed, so a process that ended in between left a disk below its record.
- **Fix:** The record falls before the write is issued, and the completion of an earlier write no longer raises it. The group simulation now requires at every start that a disk which has lost nothing reaches its record. That found the same mistake in the position, in seed 18,000,019,260: a leader's append can replace a replica's last entry by one of an earlier term. So can a catch-up, as in seed 18,000,117,073. The position now falls before such a write or job too. A write that completes during that job raises it again, until the job has ended; no seed has hit that.
- **Why it is safe:** The record must cover every promise. An ended reservation has cast no vote, and a later vote in its term waits for a new write. A replaced entry is absent from the log of a later leader, so it had not committed, and no leader can commit it with the old acknowledgement. The lowered position still covers every entry that the log keeps.
- **Cost:** Two comparisons for each write.
- **Tests:** `resumes_after_a_crash_during_the_write_that_ends_an_unused_reservation` and `accepts_its_disk_after_entries_of_an_earlier_term_have_replaced_its_last_one`.
