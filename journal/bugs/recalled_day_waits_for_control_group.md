# A partition that is cut off during a recall does not open

Status: narrowed; no fix exists for the rest

- **Found by** a review of the costs in [the design of issued days](../issued-trading-days.md).
- **Symptom.** A partition answered the recall of a schedule change and was then cut off. It stayed closed until it reached the control group, even if the recall was aborted, or concerned only a later day.
- **Cause.** A recall is a two-phase commit, and it withheld every day that had not started.
- **Narrowed.** From cluster version 5, the recall of a new schedule has a [hold time](../issued-trading-days.md#a-hold-time-for-every-change-of-the-schedule). The partition opens and closes every day before the first
  difference, and a recall withholds nothing until all partitions have answered an earlier one. The recalls of an extra day and of the first days still withhold the next day, which is the one that they concern.
- **No fix exists for the day that the change concerns.** An operator makes tomorrow a holiday, and partition P is cut off until after tomorrow's open.
  1. Without a cut, the change commits and P must stay closed. If the cut precedes all messages, the change cannot commit, and P must open.
  2. Move the cut earlier by one message at a time. Two neighbouring runs differ in one lost message, so its sender observes the same in both.
  3. Somewhere the outcome changes from commit to abort. If P's message was lost there, P observes the same in both runs; it must open in one and stay closed in the other, and can only wait.
     If the control group's was lost, that observes the same and decides the same, so the outcome cannot change there.

  Opening would trade on a holiday, or give one day number two dates, as the planted bug `OpensDuringRecall` shows. More phases only move the message at which the outcome changes.
- **Tests.** `opens_the_days_before_a_change_although_it_is_cut_off_during_the_recall`, and `known_issue_recalled_day_waits_for_control_group` for the rest, both in `lotus-sim`.

## Second reading

Verdict: holds.

- The chain of runs is sound for any number of phases. A lease does not escape it: with "open unless a commit arrives in time", the commit is the message that is lost.
- Committing without P, or never, gives up one of its two ends: one date for each day number, or changes of the schedule.
- P may have to stay closed, so its wait is the safe answer, and its status names the cause. Any peer passes the result on, so it waits only while cut off from every node that has it, and only from the time at which the schedules differ.
