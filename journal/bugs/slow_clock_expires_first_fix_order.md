# A slow clock expired the first FIX order after a logon

- **Found by:** the independent test of the connectors area.
- **Symptom:** With a clock that was 3 s slow, about one first order in ten was refused as `DeadlineExpired`.
- **Cause:** The arrival time is a lower bound, and could precede the venue's `Logon`. The order then counted as delayed with the member's.
- **Fix:** An order behind the reply to a probe never counts as such.
- **Test:** `takes_no_order_behind_the_reply_to_the_logon_probe_for_one_that_came_with_the_logon` in `crates/lotus-fix/tests/acceptor/expiry.rs`.
