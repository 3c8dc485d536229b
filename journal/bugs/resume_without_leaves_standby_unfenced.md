# `resume-without` did not fence a standby that was only cut off

Status: fixed

- **Found by** reading, and reproduced in the group simulation.
- **Symptom.** Leader A sends entry E to standby C, and loses power before its own sync. C is cut off but runs. The operator resumes A and B, which commit another entry at E's index.
  C still counts E as final. A catch-up could then archive E, and a forced recovery from C gave E the report numbers that members had seen with other contents.
- **Cause.** Raft itself needs no fence: with current disks this is an ordinary restart. Only the two shortcuts among three voters assume that a restarted leader asks its standby, or regains what its record says that it has sent. A reboot erases the record.
- **Fix.** The resumed replica skips to the next multiple of 2²⁰ terms. A standby that adopts a term beyond such a multiple withdraws both shortcuts for earlier terms. That needs no message, and a false match only ends a shortcut.
  A standby that never hears of the group again sees the same as if both others had died, so no node can decide that case. The command records the terms in the cluster's directory, and `force-recovery` sends them.
- **Rejected.** A lease, after which an isolated standby drops the shortcuts: every `--majority-lost` comes later than that, so each would renumber its last acknowledged trades.
- **Limit.** About 3,000 resumptions fit between two forced recoveries. The command is refused after that.
- **Also fixed.** A second restart forgot that the disk was behind its record, and the command then accepted it. The record's term and position now stay in memory until Recovery ends. They are compared again at each start, so the right disk can be put back.
- **Tests.** `withdraws_its_irrevocable_position_when_it_meets_a_group_that_has_resumed_without_it`, `renumbers_the_last_entries_of_a_sole_survivor_without_which_the_group_has_resumed` and `waits_with_a_current_record_beside_an_old_disk`.
