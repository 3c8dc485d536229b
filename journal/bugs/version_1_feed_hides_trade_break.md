# The version 1 MoldUDP64 line hides a trade break

Status: open

**Found by.** The independent review of the cases that earlier fixes had left (area remainders).

**Symptom.** The `N` sessions show a break as `FeedUnchanged`.

**Cause.** Version 1 has no message for a break, and promises that the venue sends no template of a later version.

**Fix.** Over TCP every reader is told in text: SoupBinTCP has a debug packet, which the released library delivers as a warning, and
the feed port has a logout, now also in a replay (`version_1_replay_hides_trade_break`). No fix exists for an unchanged MoldUDP64
receiver. That of 0.1.0 drops a malformed or foreign datagram without an event, and reacts to only three things:

| Sent | Effect on that receiver |
|---|---|
| A version 1 message, with or without appended fields | None of them voids a trade, so it learns nothing |
| `FeedTradeBroken` | Its decoder fails and `lotus feed` exits. The session never ends, so each later replay fails there too |
| An end of session, or a gap that is never filled | It waits forever for the next session or message |

Sending `FeedTradeBroken` on the line and the placeholder in re-requests gives one sequence number two contents, and one lost
datagram hides the break again. The lines are off by default; `native_v2_line_a` and `native_v2_line_b` carry breaks.

**Test.** `tests/known-issues/remainders/version_1_feed_hides_trade_break.py` is expected to fail.
