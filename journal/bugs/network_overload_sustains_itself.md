# Open: `network_overload_sustains_itself`

- **Found by:** the independent test of the overload area.
- **Symptom:** After 3 s of network overload, gateways keep logging out all their sessions in turn, and a load that fitted before is no longer served.
- **Cause:** a node takes the congestion of its own link for a fault. `SpeedEstimator::handle_tick` (lotus-transport/src/membership/speed.rs) reports `Degraded` after 4 ticks with packet loss or 3 with a round trip over half of the deadline. That is sooner than the gateway's credit limits anything (two deadlines), and sooner than the other nodes' median round trip leaves `Fast`. `Mover::handle_wakeup` (lotus-gateway/src/moves.rs) then logs out every session at once with `Move`, unpaced, and the node hands over its partitions. The remaining nodes get that traffic plus thousands of TLS handshakes and replays, and degrade in turn. The emptied node is `Fast` again after 120 ms (`HOLD_TICK_COUNT`), so there is always a faster gateway. Each round costs a `Poller` over 10 s of handshakes.
- **Fix:** none yet, and none has been tried.
- **Test:** `tests/known-issues/overload/network_overload_sustains_itself.py`, which is expected to fail.
