# A fast FIX reconnect was disconnected

Status: fixed

- **Found by** an independent review of [the gateway shards](../gateway-shards.md).
- **Symptom.** An engine sends 1,500 orders, closes its socket and logs on at the same node at once. The venue closes the new connection without a `Logout`.
- **Cause.** FIX keeps the first of two connections, and the close of the first was behind its unread orders.
- **Fix.** A `Logon` waits up to 1 s for the session's connection at that node to end, before it reads the checkpoint.
- **Test.** `accepts_a_logon_that_overtakes_the_close_of_the_previous_connection` in `crates/lotus-sim/src/tests/fix_requests.rs`.
