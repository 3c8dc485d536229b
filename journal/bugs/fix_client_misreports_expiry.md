# The library's FIX session reports a protocol error when a request's reports have expired

Status: open

- **Found by:** cluster seed 8302104.
- **Symptom:** after `ReportsExpired`, the session stops with a `Logout` of reason `ProtocolError` and the text `CopyDropped: ... skipped=1-246`.
  The venue has violated no protocol and sent no logout. A native session stops with `DisconnectReason::Expired` in this case.
- **Cause:** the stop is intended, because the resent request has no known outcome ([the earlier fix](fix_logout_for_invalid_text.md)). Its reason is wrong:
  `Connection::handle_message` passes the `BusinessMessageReject` to `read_logout`, whose default reason is `ProtocolError`.
- **Test:** `known_issue_fix_client_misreports_expiry` in `lotus-client`.
