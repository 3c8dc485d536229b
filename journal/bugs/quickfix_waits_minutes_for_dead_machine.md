# The QuickFIX example needed 135 s to pass a dead machine

Status: fixed

- **Found by** the independent test of the connectors area.
- **Symptom.** The example stayed in one connection attempt until the kernel gave up.
- **Cause.** QuickFIX 1.15 has no timeout for a pending connection.
- **Fix.** The [timeout of the TLS handshake](tls_quickfix_hangs_at_paused_gateway.md) starts at `connect`.
- **Test.** The two tests named `*_does_not_answer_the_syn` in `crates/lotus/tests/members/quickfix/failover.rs`.
