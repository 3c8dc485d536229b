# Cancel on disconnect: timeouts that survive faults

This revises [the lease design](cancel-on-disconnect.md).

**Problem.** Tests of 0.1.0 on three nodes found four faults. Reading the code found more of each kind.

| Reported | Cause | Same kind |
|---|---|---|
| No cancel while a FIX `Logon` is refused every 5 s | a connection counted before its login was accepted | a native login that a partition refuses for its epoch or position |
| `lotus order status` turned it off | every login had to choose on or off for all orders | every other `lotus order` command |
| Leader changes delayed it to 53 s | each new leader waited a grace period, and expired leases were deleted | any restart, stall or isolation of a node restarted all its timeouts |
| A planned restart canceled the orders of stock QuickFIX | the venue's own logout counted as the member's | a gateway that is killed, crashes a process or stalls; a restart of the cluster |

## Keeping the time through failovers

Only the last option was built.

| Option | Why not |
|---|---|
| Remove the new leader's wait | A leader that has just restarted knows nothing, so rolling faults would still add up. |
| Log each absence | Log time is wall time, which steps, and it runs on while the whole cluster is down. It also adds commands during a failover. |
| Stop a node's lease clock during its outages | Outages of different nodes add up although the venue was available throughout. |
| Keep expired leases, and copy the table from a peer after an outage (chosen) | One table of at most two leases per session, in parts of about 256. |

Each node records since when its table is complete, and adopts the peer's earlier time with the copy. If no peer has one, the whole cluster was down and every timeout starts again, as it should. An outage under 1 s only suspends cancels for as long again.

Leases merge by connection and start time, so announcements, repetitions and copies use one function. A second lease per session lets a refused login be withdrawn, and stops a superseded connection's close from shortening its successor's lease.

**A grace period of 1 s.** The round used to be a tenth of the grace period. With 250,000 sessions choosing 1 s, that would be 2.5 million updates per second and node. Logins and closes are now announced within 20 ms and the round is always 1 s. An announcement grew from about 4 to about 26 bytes, because it names its connection and its duration. The gateway no longer lists all sessions in one activation, and a receiver handles one frame per activation.

**A mistake.** At first the gateway added the round to each lease that it sent. A late attach then replaced that lease with one that lacked the round, and with a grace period of 300 ms a connected session lost its orders, in 1 of 1,500 random seeds. The expiry now adds the round for every connected lease.

## Stock QuickFIX

A longer default grace period for FIX would leave a crashed engine's orders in the book for over a minute. So the longer time applies only when the venue is the cause. It covers two attempts 30 s apart, since the first can find the node still down. The cost: if an engine with `HeartBtInt` 30 dies together with its gateway, its orders rest for 142 s instead of 20. A login that chooses a period gets at most twice that.

## `lotus order`

Leaving the policy unchanged is not enough. A status command in a loop would renew the lease for ever, and an order that the command enters would be canceled with the others, although the manual says that it rests. So an auxiliary login has no lease, and the ledger lists the orders that it enters while a cancel is pending. A flag in each order would have changed the book's layout for a rare case.
