# The library's FIX session reports a protocol error when a request's reports have expired

Status: fixed

- **Found by:** cluster seed 8302104.
- **Symptom:** after `ReportsExpired`, the session stops with a `Logout` of reason `ProtocolError` and the text `CopyDropped: ... skipped=1-246`.
  The venue has violated no protocol and sent no logout. A native session stops with `DisconnectReason::Expired` in this case.
- **Cause:** the stop is intended, because the resent request has no known outcome ([the earlier fix](fix_logout_for_invalid_text.md)). Its reason is wrong:
  `Connection::handle_message` passes the `BusinessMessageReject` to `read_logout`, whose default reason is `ProtocolError`.
- **Fix:** `Ledger::handle_dropped_copy` returns the reason: `Expired` if the session lacks a report that the venue has skipped. A citation of reports that the
  venue has neither sent nor skipped is still a `ProtocolError`.
- **Test:** `stops_with_expired_if_the_reports_that_may_answer_a_request_have_expired` in `lotus-client`.
