# With TLS, the QuickFIX example never left a paused gateway

Status: fixed

- **Found by** the independent test of the connectors area.
- **Symptom.** The example dialed a paused node, and never tried the healthy ones.
- **Cause.** QuickFIX 1.15 repeats `SSL_connect` without a timeout, on the initiator's only thread.
- **Fix.** A thread of the example shuts the socket down unless the `Logon` is sent within `LogonTimeout`. QuickFIX gives no access to its sockets, so the example defines `connect`. A deadline in the OpenSSL callback would not cover [plain TCP](quickfix_waits_minutes_for_dead_machine.md).
- **Test.** `leaves_a_gateway_that_does_not_answer_the_tls_handshake` in `crates/lotus/tests/members/quickfix/failover.rs`.
