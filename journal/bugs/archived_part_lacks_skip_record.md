# An archived part lacked the record that skips one of its commands

- **Found by** the independent test of the core area.
- **Symptom.** A cut fell between a command that panics and its skip record. `lotus journal` could neither verify nor export the part.
- **Cause.** The copy ends at the cut, and the skip record follows it.
- **Fix.** The copy's `amendments` file lists its skipped commands (`archived_part_has_void_trade_ids.md`).
- **Test.** `archives_a_part_that_ends_between_a_failed_command_and_its_skip_record` in `lotus-sim`.
