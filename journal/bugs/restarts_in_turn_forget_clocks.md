# Replicas that restarted in turn followed two wrong clocks

- **Found by:** the review of [`fast_clocks_end_day_after_restart`](fast_clocks_end_day_after_restart.md), in the simulator.
- **Symptom:** with three of six nodes down, a restarted leader ended the day by two fast clocks, although a peer knew all six.
- **Cause:** a node knew only the clocks that it had heard itself since its start.
- **Fix:** on each new link a node queries the peer's state, and the answer has its estimates of all other clocks. They stand in for the
  clocks that the node has not heard. A relayed estimate can be outdated, so the median stays within the range of the heard clocks:
  nodes that agree are never overruled by one. It costs one round trip per new link, and changes the peer protocol.
- **Test:** `ends_the_day_on_time_when_replicas_with_wrong_clocks_restart_in_turn` in `lotus-sim`.
