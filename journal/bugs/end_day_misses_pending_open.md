# `end-day` reported a closed market behind an uncommitted open

- **Found by:** the independent test of the core area.
- **Symptom:** during a disk stall, `end-day` succeeded after `phase continuous` had timed out, and the market then opened.
- **Cause:** the command took the day from the applied state, and needed no commit for a day that had ended.
- **Fix:** the status tells whether an earlier request is unapplied, and `end-day` and `cut-journal` first wait for it.
- **Test:** `ends_the_day_that_an_uncommitted_request_opens` in `crates/lotus/tests/members/pending_requests.rs`.
