# A delayed leader stayed while one replica was down

- **Found by** the durability audit.
- **Symptom.** With one replica down, a leader whose links were delayed kept leading, and orders missed their deadline.
- **Cause.** A node judged its speed only by at least two links to matching nodes of other zones. With one link, both ends measure the same round trip.
- **Fix.** A node with only one such link now also counts its other links that have a recent round trip, such as those to gateways. The leader is degraded if they are all slow, and hands over. Every commit still needs the delayed link, so orders are accepted but acknowledged late.
  - If only two nodes run, nothing moves. Their one link is slow for both, so either leader would refuse the orders of the other's gateway.
- **Test.** `leaves_a_delayed_leader_while_a_replica_is_down`.
