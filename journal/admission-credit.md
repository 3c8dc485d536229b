# Admission by credit

## Problem

Each firm had an adaptive window for each gateway and partition. It measured from the sending of a request, so a backlog in the gateway's own sockets was invisible:
at three times the capacity, 1% of the requests were answered in time, and cancels took up to a second. After a fault it [reopened slowly](bugs/busy_window_recovers_slowly.md).

## Decision

One credit for each gateway, partition and kind of request replaces the windows' four rules: the adaptive limit, the flood rate, the age of the oldest request and the reset. A firm's window is only a fixed bound.
The [manual](../docs/internals/architecture.md#admission) has the rules. The gateway computes the credit, because a leader sees neither the gateway's backlog nor the return path.

## What was tried

The model is one queue and a disk behind several gateways, in virtual time. "On time" is the share of the offered requests, for three nodes with one thread each.

| Step | Result |
|---|---|
| A target for the mean latency, raised above a base latency that each credit learns | Model: credits learn different bases, and the one with the highest starves the others |
| The target falls as the limit grows | Model: fair, but with syncs of 1.75 ms a credit settles where it refuses 91%. Latency alone cannot tell a disk from a queue |
| A ping without a commit finds the queue, and replaces the learned base | At 1.8 million/s, 13, 35 and 36% on time, against 0%. But 4 to 6% were refused at 600,000/s, and a flood got twice as much as before |
| Latency from the arrival; lower targets only at a high share of refusals; a majority vote finds a flooding firm | 31, 34 and 32% on time. 6 to 13% refused at 600,000/s. Lower targets changed nothing |
| A limit starts only beyond the deadline; the first ping precedes the load; the wait in the socket counts as a queue, and an expired order as a slow response | The first table below. A trace had shown pings of 0.2 ms beside latencies of 5 ms |
| A limit starts only after two deadlines of slow responses whose latency does not fall; the age of a request no longer starts it | One stall had halved the credit, and the load stayed refused for several round trips. That explains the 600,000/s of the first table. Without the test for a falling latency the model queued for hundreds of milliseconds first |
| The leader names the flooding firm | A gateway with five sessions cannot tell a flood from chance, and one that refused under half kept a higher target |
| One target of 60% | The second table. A load whose own mean is above 3 ms stays limited for good once a stall has started a limit: one hot instrument lost 13 to 26% |
| The target falls with the share that is refused | Chosen. Few refusals mean a high target, so the limit ends |
| Pings on idle streams, for the shortest round trip | Removed. They shifted two of the simulator's timing tests past their bounds (5.05 ms in a handover), and a light load needs none |

Wrong guess: that a saturated thread has a sharp knee. Batching makes the curve flat, with a median of 3 ms at 600,000/s and a limit near 900,000/s. So a low target refuses a load that passes.

## Measured

A 32-core EPYC host, runs of 2 s, alternated with `9950b59c`. The last three rows have one run each.

| Load | Window | Credit |
|---|---|---|
| 2.4 million/s on one thread: on time | 0.9, 1.2, 0.5% | 25.6, 21.8, 23.5% |
| The same: p99 of the cancels | 996, 125, 189 ms | 12, 88, 11 ms |
| One firm floods six nodes: p99 of the others | 4.6, 5.8 ms, and over 1% refused | 5.8, 6.6, 6.2 ms |
| One instrument at 1.2 million/s: missed | 23.8% | 1.0% |
| 600,000/s on one thread: missed | 0.8% | 5.9% |
| 1.5 million/s with changing ids: p99 | 6.2 ms | 6.0 ms |

The candidate also has the [filter of order ids](order-ids.md#a-filter-of-the-links-ids), which only the last row uses.

With the target of 60%, in runs of 3 s against `9e52868a`:

| Load | Window | Credit |
|---|---|---|
| 2.4 million/s on one thread: on time | 0.4, 1.0% | 18.9, 14.5, 23.3% |
| The same with targets of 45 and 75% | | 16.4 and 17.1% |
| 600,000/s on one thread: on time | 71, 73% | 78, 83% |
| One instrument at 1.2 million/s: on time | 65, 85% | 78, 71% |
| A flood: p99 of the others | 4.7, 3.7 ms | 4.6 ms, and 10.3 ms with 4% of steal |
