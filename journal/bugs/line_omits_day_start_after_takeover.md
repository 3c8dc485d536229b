# A line omitted the start of a day if its sender hung just then

Status: fixed

- **Found by** the independent test of the fix of [the backlog](mold_line_omits_backlog_at_takeover.md).
- **Symptom.** The sender was paused at its first end of a session. Its successor sent none of the 2,003 messages that start the next one.
- **Cause.** The first announcement of that backlog follows up to 25 ms later.
- **Fix.** A node without a line stays at the start of an ITCH session until a second after the repetitions of the previous end. That needs no announcement, so it also works before the finalization.
- **Test.** `sends_the_start_of_a_day_whose_senders_stall_before_they_announce_it` in `lotus-sim`.
