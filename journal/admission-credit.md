# Admission by credit

**Built and measured, but not adopted.** It makes two loads worse, and one of those is unexplained. The adaptive window is still in use.

## Problem

Each firm has an adaptive window for each gateway and partition. It measures from the sending of a request, so a backlog in the gateway's own sockets is invisible:
at three times the capacity, 1% of the requests were answered in time, and cancels took up to a second. It also takes any firm above 62,500 requests/s for a flood, and
refused 21% of one hot instrument's load that the node could carry. After a fault it [reopens slowly](bugs/busy_window_recovers_slowly.md).

## Design

One credit for each gateway, partition and kind of request replaces those windows. A firm's window is then only a fixed bound. The credit is unlimited until responses exceed the deadline, and then follows the number in flight that keeps the mean latency at a target: 70% of the deadline under overload, and 25% if one firm has nearly all refusals.
The gateway computes the credit, and the leader only returns a ping: a leader sees neither the gateway's backlog nor the return path.

## What was tried

The model is one queue and a disk behind several gateways, in virtual time. "On time" is the share of the offered requests, for three nodes with one thread each.

| Step | Result |
|---|---|
| A target for the mean latency, raised above a base latency that each credit learns | Model: credits learn different bases, and the one with the highest starves the others |
| The target falls as the limit grows | Model: fair, but with syncs of 1.75 ms a credit settles where it refuses 91%. Latency alone cannot tell a disk from a queue |
| A ping without a commit finds the queue, and replaces the learned base | At 1.8 million/s, 13, 35 and 36% on time, against 0%. But 4 to 6% were refused at 600,000/s, and a flood got twice as much as before |
| Latency from the arrival; lower targets only at a high share of refusals; a majority vote finds a flooding firm | 31, 34 and 32% on time. 6 to 13% refused at 600,000/s. Lower targets changed nothing |
| A limit starts only beyond the deadline; the first ping precedes the load; the wait in the socket counts as a queue, and an expired order as a slow response | Measured below. A trace had shown pings of 0.2 ms beside latencies of 5 ms |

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

## What remains

- **A flood is served about 600,000 requests/s instead of 170,000, and the other firms miss 5 ms.** The traced gateway was at the minimal limit, so others must have admitted nearly all of it. The likely cause: a gateway that
  refuses under half gets a higher target, and keeps it. The leader could name the flooding firm to all gateways in its answer to a ping.
- At three times the capacity the busiest credit is at its minimum, and the latency is still 5 to 8 ms. Cancels, one order for each firm and the credits below 32 requests are not limited.
- A load just above the capacity settles at a mean of one deadline, because the lower target needs a quarter of refusals.
