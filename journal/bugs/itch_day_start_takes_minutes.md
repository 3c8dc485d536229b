# Open: `itch_day_start_takes_minutes`

- **Found by:** the independent test of the sizes area.
- **Symptom:** With millions of good-till-cancel orders, a SoupBinTCP subscriber needs minutes to get past the start of a day.
- **Cause:** lotus-partition/src/history/queries.rs, `History::find_itch_messages`. The restatement is the output of one log entry, and is not recorded. Each page of 65,536 messages therefore loads a whole snapshot and replays that entry from its start; the ledger is then paused, so no cursor is kept. A page takes about 1.3 s per million orders, and the time is quadratic: at the measured rate, 3 minutes for 3 million. By reading, MoldUDP64 re-requests take the same path, and each page occupies `JobQueue::Query`, which old feed gaps, trade pages and short report replays share.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/sizes/itch_day_start_takes_minutes.py`, which is expected to fail.
