# A first schedule reopens a new venue that an operator has closed

Status: open

- **Found by:** the independent test of the later schedule fixes. Release 0.2.0 has it too.
- **Symptom:** a new venue trades, and `phase closed` follows. A first schedule on that date reopens the day, or fails to end it.
- **Cause:** a close has the date on which its session opened, and the first session has no recorded opening.
- **Attempt:** dating a close by its own time covered it, but caused [close_after_midnight_blocks_open](bug-close_after_midnight_blocks_open.md), whose fix
  brought it back. Logging a start of the first session, on which all partitions agree, is untried.
- **Test:** `known_issue_first_schedule_reopens_closed_new_venue` in `lotus-partition`, which is expected to fail. The exhaustive test of schedule changes exempts this case.
