# A resume traded after the close when commits had stalled across it

- **Found by:** the independent test of the core area.
- **Symptom:** a halted instrument joined the closing auction, and traded 2.5 s after the close.
- **Cause:** a request waited for overdue transitions only if the last poll had found one, and no poll plans while a command is in flight.
- **Fix:** that result expires at the time of the next transition.
- **Test:** `applies_a_resume_after_a_close_that_an_uncommitted_command_has_delayed` in `lotus-sim`.
