# Dozens of schedule changes during one outage can undo an extended day

Status: open

- **Found by** the review of [an earlier fix](bug-second_setting_undoes_extended_day.md), and shown in the simulator.
- **Symptom.** A partition was down while the end of the day was suspended, and during 60 further changes of the schedule, half of them with 2 KiB of settings.
  It ended the day when it returned. The manual says that it follows each schedule for the time in which it applied.
- **Cause.** One record of 56 KiB holds the changes, each with the whole settings before it. Overflow drops the oldest, whether or not a partition needs it.
- **No fix was built.** A larger record only moves the limit. Refusing the change instead needs each partition's position in the control group, and lets one
  stopped partition block the schedule of all others. One record per change needs the same position to remove them.
- **Test.** `known_issue_many_schedule_changes_undo_extended_day` in `crates/lotus-sim/src/tests/reference.rs`. It passes with 40 changes.
