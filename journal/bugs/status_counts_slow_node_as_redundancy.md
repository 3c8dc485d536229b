# Status counted a slow node as redundancy

Status: fixed

- **Found by** the independent test of the operator's tools.
- **Symptom.** One of three nodes had round trips above `order_deadline`. Status called every node safe to stop, and `rolling-restart` stopped a fast one. Every order was then refused.
- **Cause.** A link counted as unusable only if it depended on a relay.
- **Fix.** A link of a partition also does not count if both ends measure a round trip above `order_deadline`. `rolling-restart` waits if a partition has a fast quorum and would lose it.
  It goes on if all quorums are slow, because a restart may be the repair.
- **Test.** `stops_only_the_node_whose_round_trips_exceed_the_order_deadline`.
