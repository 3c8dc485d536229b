# Some clients need over a second to change gateways

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** Stock QuickFIX needs 4.1 s after its gateway is paused, and 1.1 s at a planned stop. One Rust thread returned only 2,000 TLS sessions per second.
- **Cause.** QuickFIX leaves a silent gateway only after missed heartbeats, and counts those and its reconnection delay in whole seconds.
- **Not fixed for QuickFIX.** No change was tried, because none in the venue can shorten the pause case. A paused gateway sends nothing, no other node
  can close its connection, and FIX lets an engine suspect a peer only after `HeartBtInt`, which is at least one whole second.
- **Narrowed for Rust.** Sessions with a request [return first](busiest_sessions_reconnect_last.md), idle ones are no longer limited to 2,000 per second, and
  [other threads](../tls.md#handshake-threads) compute the handshakes. Thousands of idle sessions still take seconds.
- **Test.** The known-issue script `clients_fail_over_slowly.py`. It shows the QuickFIX case.
