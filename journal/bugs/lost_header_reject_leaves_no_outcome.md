# A FIX request got no outcome if its `Reject` was lost

- **Found by** the independent test of the connectors area.
- **Symptom.** A cancel with an empty field was never answered after a reconnect.
- **Cause.** A rejection in the session layer did not count as unconfirmed, so the close confirmed the request.
- **Fix.** Every `Reject` counts.
- **Test.** `asks_again_for_a_request_whose_header_reject_is_unconfirmed` in
  crates/lotus-fix/tests/acceptor/recovery.rs.
