# Peer links: one dialer, and a relay for single cuts

## Problem

A cut between two healthy nodes must not leave a gateway unable to reach a leader. After any fault,
a connection that was held back must not replace a newer one, because Recovery ties Raft messages to
one connection.

## Options

These were compared by reasoning, not by measurement.

| Question | Rejected | Chosen |
|---|---|---|
| Who dials | both ends, with a tie-break: the ends can briefly choose different connections | the lower id. Restarts are still quick, since it redials every 45 ms and when a third node reports the peer |
| Which connection is newer | a counter from the dialer: incarnations are random, so it has no order across restarts | the acceptor's own order of acceptance, valid because the dialer closes all other attempts when it picks one |
| Surviving a single cut | moving leadership: with a gateway on every node, another gateway can lose the new leader | a third node splices the byte stream |
| Relay granularity | forwarding frames: the relay would have to report gaps and be trusted for the sender's id | bytes, so the handshake, order and detection are unchanged |
| Connect timeout | one value: short never connects on a slow network, long delays a healed cut | two overlapping attempts; the oldest is kept and the other replaced |

## Hazards, each with a test

Each mechanism was removed in turn to see that a test fails.

- A restarted node is reached by a third node first, and the link is relayed for no reason. The
  dialer now tries directly when the report appears, two intervals before it tries the relay.
- The dialer closes the relayed link when it switches back, the close overtakes the switch, and the
  peer suspects it. The old link now stays open for 2 s. This was the one removal of nine that no
  test noticed, because the direct path was always the faster one; a test now delays it.
- An intermittent direct path would reset the link on each return. It must work for 5 s first.

The first test fixture started dialers before their acceptors listened. Every first connection was
refused, so the test that cuts each step of the first handshake passed without cutting any. Three
tests with tight time limits exposed it.

A seeded test mixes cuts, pauses, resets, restarts and latency changes on four nodes, and checks that
every link carries a gap-free prefix and that all links end up direct. It passed 4,000 seeds once;
the test suite runs 40.
