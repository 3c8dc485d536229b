# The version 1 MoldUDP64 line hides a trade break

Status: fixed

**Found by.** The independent review of the cases that earlier fixes had left (area remainders).

**Symptom.** The `N` sessions show a break as `FeedUnchanged`.

**Cause.** Version 1 has no message for a break, and promises that the venue sends no template of a later version.

**Fix.** No text or placeholder can tell every client of version 1, so the venue no longer speaks it. Its logins get `UnsupportedVersion`,
and the `N` sessions and their lines are gone. Every remaining interface has a numbered message for a break.

**Tests.** `breaks_a_trade_once_and_tells_both_sides_and_the_market` and `reports_a_broken_trade_in_the_native_session` in `crates/lotus/tests/members`.
