# `lotus stream` omitted trades after a restore to an earlier day

Status: fixed

**Found by.** The independent review of `lotus stream`.

**Symptom.** A cursor had printed no trade of a partition and was in day 2. After a restore to day 1, the stream omitted that day's new trades, without an error.

**Cause.** Without a `last_report`, `change_history` reset the report position but kept the day.

**Fix.** The cursor returns to the first day in which the two histories may differ (see `stream_cursor_expires_at_restore.md`). The first fix returned to the earlier of the cursor's first day and the current day. That still omitted a day before the cursor's first, if the restored venue had ended it before the stream ran again. The error about discarded events named the day of the last printed report, which could also be too late. It now names the first changed day, and `--from-day` reads it again.

**Test.** `prints_the_trades_of_a_day_that_a_restore_has_reopened` in `crates/lotus/tests/members/stream.rs`.
