# Dozens of schedule changes during one outage undid an extended day

- **Found by** the review of [an earlier fix](second_setting_undoes_extended_day.md), and shown in the simulator.
- **Symptom.** A partition was down while the end of the day was suspended, and during 60 further changes of the schedule, half of them with 2 KiB of settings.
  It ended the day when it returned. The manual says that it follows each schedule for the time in which it applied.
- **Cause.** One record of 56 KiB held the changes, each with the whole settings before it. Overflow dropped the oldest, whether or not a partition needed it.
- **Fix.** Overflow starts another record, and none is removed, so the control group needs no partition's position. A leader copies one such page per commit.
  It logs each with the settings that followed its last change, so a successor that lacks the later pages still has a state that once applied.
- **Cost.** Each change of the schedule keeps a copy of the settings: 1,000 changes of 2 KiB take 2 of the control group's 128 MiB. A change of the schedule is refused
  if the old and new settings together exceed one commit of 64 KiB.
- **Test.** `keeps_a_day_whose_end_was_suspended_before_several_pages_of_schedule_changes` in `crates/lotus-sim/src/tests/reference.rs`.
