# `lotus stream` omitted trades after a restore to an earlier day

Status: fixed

**Found by.** The independent review of `lotus stream`.

**Symptom.** A cursor had printed no trade of a partition and was in day 2. After a restore to day 1, the stream omitted that day's new trades, without an error.

**Cause.** Without a `last_report`, `change_history` reset the report position but kept the day.

**Fix.** The cursor stores its first day, and returns to the earlier of that and the current day. The current day alone is not sufficient: the restored venue may have ended the reopened day before the stream runs again.

**Limits.** If the first day has expired, the stream now fails: see `stream_cursor_expires_at_restore.md`. A day before the cursor's first day is read only if it is still open when the stream sees the new history.

**Test.** `prints_the_trades_of_a_day_that_a_restore_has_reopened` in `crates/lotus/tests/members/stream.rs`.
