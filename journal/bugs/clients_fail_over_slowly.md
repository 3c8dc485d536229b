# Some clients need over a second to change gateways

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** Stock QuickFIX needs 4.1 s after its gateway is paused, and 1.1 s at a planned stop. One Rust thread returns only 2,000 TLS sessions per second.
- **Cause.** QuickFIX leaves a silent gateway only after missed heartbeats, and counts those and its reconnection delay in whole seconds.
- **Not fixed.** No change was tried, because none in the venue can shorten the pause case. A paused gateway sends nothing, no other node
  can close its connection, and FIX lets an engine suspect a peer only after `HeartBtInt`, which is at least one whole second. The Rust
  case is limited by the CPU time of TLS handshakes.
- **Test.** The known-issue script `clients_fail_over_slowly.py`. It shows the QuickFIX case.
