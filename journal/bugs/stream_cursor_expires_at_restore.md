# A valid stream cursor fails after a lossless restore once its last report has expired

Status: fixed

**Found by.** The independent review of `lotus stream`.

**Symptom.** Every run with the cursor fails with `the history before entry N is no longer retained`. One quiet partition stops the whole stream. Deleting the cursor repeats the current day and omits unread closed days.

**Cause.** In a new history, `change_history` fetched `last_report` again, or the cursor's first day if there is none, however old that was.

**Fix.** Each page and the cursor hold a `HistoryIdentity`, which lists the generations and the day in which each started. Two histories are equal before the first generation that only one has, so a report of an earlier day is not fetched. That day needs no stored state: it follows the last day boundary whose feed number is below the generation's number. A node serves no page while a generation is due.

**Test.** `continues_after_a_restore_when_the_last_printed_trade_has_expired` in `crates/lotus/tests/members/stream.rs`.
