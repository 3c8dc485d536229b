# A blocked peer port canceled a connected session's orders

- **Found by** the independent test of the record area.
- **Symptom.** With its gateway's peer port blocked, a session got no `Move`, and its orders were canceled as
  `Disconnected`.
- **Cause.** Only one end of a link dialed, and a relay dials the same port, so the gateway's leases never reached
  the leader.
- **Fix.** After 250 ms without a link, the other end connects and offers its connections to the dialer, which uses
  them as its own. One end thus still chooses the link. Cost: a new purpose in the peer handshake.
- **Test.** `links_a_node_whose_peer_port_is_unreachable` in crates/lotus-transport/tests/transport/relay.rs.
