# Moving sessions between gateways

## Problem

Under `steady`, a paused node failed 2 to 5% of its second, and a paused zone over 1% of each of six seconds. A session sends two
requests per second, so each of thousands found the silence by itself, 200 ms after losing a request. A rolling restart refused
1.9 to 3.6%: the logout voided what was in flight, requests failed during the reconnect, and sessions piled up on the first nodes to
restart. Clients knew only their configured addresses, so removing the founding nodes stranded them.

## Decisions

**Silence is a property of the gateway.** It must answer within two deadlines, so the sessions of a process share one record of it.
Moving all of them at once would put thousands of logins into a few milliseconds. Only a session with a request moves, so the
logins follow the request rate, and that request waits for the login instead of failing.

Rejected on paper:

- *A standby connection for each session.* It doubles 60,000 sockets to save one round trip.
- *Heartbeats from all idle sessions to test a suspected gateway.* It would wake to 3,750 of them. One abandoned connection stays
  open instead, and any byte on it ends the suspicion.
- *Closing the idle sessions at the timeout and pacing only their logins.* Thousands of closes in one iteration stall the client's
  other sessions. The poller paces the whole move, and closes a killed gateway's sockets two per iteration.
- *Counting `Overloaded` towards leaving.* A flooding firm would carry its flood to every gateway.

A session moves only to a gateway that is not itself overdue, and a step of the timeout that is observed late starts it again. So a
stall of every node, or of the client, moves nobody.

**A planned move connects before it disconnects.** A `Login` cannot test the target, because it displaces the old connection. `Probe`
can, and also completes the TLS handshake while trading continues. The same steps return a session to its first gateway, which needs
no session counts in the venue. The cost is that a gateway which joins gets sessions only when others fail, drain or restart.

**ITCH addresses are sent on request**, in a debug packet. The released library prints every debug packet as a warning.

## Results

In the simulator (`tests/gateway_moves.rs`): 16 nodes that each lead a partition, 320 sessions of one process, 2,000 orders per
second. It charges little CPU time for a login, so it shows the logic and not the cost of thousands of them.

| Fault | Missed in its second, pause or cut | Kill | If the nodes are only gateways | Next second |
|---|---|---|---|---|
| one node | 0.6% | 0 | 0.05% | 0 |
| a zone of six | 2.25% | 0 | 0.8% | 0 |

**Wrong guess:** that the suspicion always precedes the response timeout. With a deadline of 500 ms it did not, and nothing was
shared.

**Wrong guess:** that a changed `GatewayList` can wait for the next heartbeat. In a simulated run every known gateway was removed or
stopped within that interval. The gateway now sends it at once, to 8,000 sessions per second.

On real processes the host was too busy for latencies, so these are counts from single runs: 6 nodes, 6,000 sessions, 12,000
requests per second, a deadline of 20 ms. Each cell has the requests that were voided, plus those that found their session disconnected.

| Fault of one node | 0.1.0 | Now |
|---|---|---|
| pause | 941 + 8 | 142 + 0, and 166 + 0 in a second run |
| kill | 50 + 106 | 99 + 0 |
| SIGTERM and restart | 15 + 105 | 0 + 0 |
