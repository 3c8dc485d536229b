# Cancel on disconnect: leases

**Problem.** It must fire when the gateway died and the client never returns, so it cannot rely on the gateway. It must not fire when 20,000 sessions move, or when the cluster restarts.

**Options.** The first three were reasoned through and not built.

| Option | Why not |
|---|---|
| A logged detach, undone by the next attach | 20,000 sessions times 64 partitions is 1.3 million commands during a failover. Background attaches are paced, so a session that is logged in could still lose its orders while it waits in that queue. |
| The leader asks the gateways about sessions with orders | Up to 2 million pairs of session and partition per round. |
| Gateways send logins and logouts to every node | Needs a resynchronization protocol for each link reset, pause and process restart. |
| Gateways repeat their whole list to every node (chosen) | 60,000 hash updates per second and node, in background slices. |

A lost announcement is repaired by the next, and a dead gateway simply stops renewing. The leases only decide when to propose. The command names the session's epoch, so an attach that commits first voids it.

**Cases that the first design missed.**

- An idle client notices a silent gateway only at its next heartbeat, 10 s later. A connected session's lease therefore includes a heartbeat interval, and an announced close shortens it.
- A session that returns just after its lease expired can trade before it is announced, and would have lost its new orders. The leader renews the lease at each attach, and a new leader waits one grace period.
- After a pause of every node all leases look expired. A node whose round is late, or that is isolated, restarts its clock.
- A session with only good-till-cancel orders would have been swept every grace period for ever. A flag records whether it has entered an order since the last sweep.

**Check on real processes.** Three nodes held 120,000 orders of 6,000 sessions, with the default grace period. One zone was killed for 30 s, and no order was canceled. After a restart of the cluster with no client, all 80,048 remaining orders were canceled within one second, 20 s after it traded again.
