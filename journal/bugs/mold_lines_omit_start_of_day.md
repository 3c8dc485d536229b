# Open: `mold_lines_omit_start_of_day`

- **Found by:** the independent test of the feed area.
- **Symptom:** With 40,000 good-till-cancel orders, neither MoldUDP64 line sends any `S`, `R`, `H` or `A` of the start of the next ITCH session.
- **Cause:** crates/lotus-feed/src/mold/line.rs, `LineSender::send_packets`: the line only repeats the end of the session for 1 s, while the channel's `MessageLog` keeps only 32,768 messages. It then gets `Wait::History`, and `skip_backlog` moves it to the live position. A large uncross outruns a line in the same way, depending on timing.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/feed/mold_lines_omit_start_of_day.py`, which is expected to fail.
