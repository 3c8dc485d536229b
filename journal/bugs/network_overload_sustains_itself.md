# A network overload keeps the gateways logging out their sessions

Status: fixed

- **Found by** the independent test of the overload area, and on ten separate machines.
- **Symptom.** After 3 s of network overload, gateways keep logging out all their sessions in turn, and a load that fitted before is no longer served.
- **Cause.** A node took the congestion of its own links for a fault, logged out every session and handed over its partitions. The other nodes got that traffic and thousands of TLS handshakes,
  and degraded in turn. The emptied node was fast again after 120 ms, so there was always a faster gateway.
- **Fix.** A node [tells congestion from a fault](../network-congestion.md), and then moves nothing. That entry has the failed attempts and the costs.
- **Test.** `moves_no_session_at_twice_the_load_that_one_leader_carries` and `moves_no_session_when_the_load_creeps_above_the_bandwidth` in `crates/lotus-sim/src/tests/congestion.rs`.
