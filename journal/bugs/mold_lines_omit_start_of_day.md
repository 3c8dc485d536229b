# MoldUDP64 lines omitted the start of a day

- **Found by:** the independent test of the feed area.
- **Symptom:** With 40,000 good-till-cancel orders, neither line sent any `S`, `R`, `H` or `A` of the start of the next ITCH session.
- **Cause:** A line repeats the end of a session for 1 s, while the channel keeps only 32,768 messages in memory. A line skipped whatever had left memory. A large uncross could outrun it in the same way.
- **Fix:** A line requests such messages from the history, like any other reader. It skips them only if its replica cannot compute them, or if it has not caught up after 60 s.
  Keeping them in memory for the line was rejected: that needs a second bound, and does not cover an overflow of the feed's queue.
- **Cost:** A line's live messages wait for its backlog. A receiver could not use them sooner.
- **Test:** `sends_the_start_of_a_day_that_exceeds_the_memory_of_the_channel` in `crates/lotus/tests/members/mold_backlog.rs`.
