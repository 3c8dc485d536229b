# A first schedule reopens a new venue that an operator has closed

- **Found by:** the independent test of the later schedule fixes. Release 0.2.0 has it too.
- **Symptom:** a new venue trades, and `phase closed` follows. A first schedule on that date reopens the day, or fails to end it.
- **Cause:** a close has the date on which its session opened, and the first session has no recorded opening.
- **Attempt:** dating a close by its own time covered it, but caused [close_after_midnight_blocks_open](close_after_midnight_blocks_open.md), whose fix
  brought it back.
- **Fix:** the first session has the time of the venue's first settings, which every partition copies from the control group.
- **Cost:** if a venue is closed on the date of its creation, hours that have already begun leave it closed. `lotus admin phase` opens it.
- **Tests:** `stays_closed_with_a_first_schedule_after_a_close_on_the_date_of_creation` and `opens_with_a_first_schedule_after_a_close_of_a_first_session_from_an_earlier_date`
  in `lotus-partition`. The exhaustive test of schedule changes no longer exempts this case.
