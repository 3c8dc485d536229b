# Replacing a stalled or slow leader early

## Problem

A paused leader cost 70 to 85 ms. One that stopped for 50 ms and ran for 5 was never silent for the 60 ms timeout, and was often
never replaced. A leader with delayed links handed over after about 700 ms, and its gateway never moved its sessions.

## Options

| Option | Result |
|---|---|
| `failure_timeout` of 8 ms with 2 ms heartbeats | Outages of 15 to 20 ms ([partition-count.md](partition-count.md)). Rejected: 5 ms heartbeats already cost an idle node 9% of a core, and links would reset after 32 ms. |
| A second timeout on busy links between voters, with a probe after 3 ms of silence | Chosen. It costs an idle node nothing, and a busy one a timer per millisecond. |
| Gateways report the latency that they see | Not built. A leader's own round trips show a delay as early, without a new message. |

Silence is counted in checks and not in time. A stall of the host therefore adds one check, however long it lasts, and needs no
pause detector.

Each replica used to judge its own links every 100 ms and tell its group. The node now does so once, at every heartbeat, and the
gateway uses the same judgement. The limit fell from the whole deadline to half of it, because an order loses a round trip to the
transit and the clock bound together. A busy node's round trips include one or two of its own iterations, so three times its
timer's lateness is added to the limit.

Sessions leave only if another *gateway* is fast. Without that condition, gateways that are all far from the matching nodes would
refuse every login, and members could not even cancel.

## Results

In the simulator, with 2,000 orders/s and syncs of up to 1 ms, the tests in `stalls.rs` bound the longest time without a timely answer:

| Fault | Bound, ms |
|---|---|
| A 40 ms stall, or 50 ms stalls with 5 ms between them | 25, with one election |
| 3 ms of delay each way | 100 |
| 10 ms each way | 140: the hand-over itself takes 50 |

Three older scripts relied on a leader surviving 20 ms of silence shortly after the start, when the links are still busy. They now
wait until the links are quiet; their assertions are unchanged.

## Choosing the timeout

Simulated: 6 nodes, 6,000 orders/s. *Long* has 120 stalls of 10 to 100 ms, one a second. *Short* has 2,400 of 1 to 20 ms, one every
45 ms, like 2.5% of steal time.

| Timeout, ms | Long: missed | elections | Short: missed | elections |
|---|---|---|---|---|
| 15 | 3,164 | 129 | 18,857 | 429 |
| 10 | 2,715 | 149 | 17,782 | 675 |
| 7 | 2,394 | 151 | 16,403 | 852 |
| **5** | 2,173 | 151 | 15,615 | 1,047 |
| 4 | 2,068 | 151 | 14,582 | 1,157 |

Every shorter timeout missed less, so the extra elections cost less than they save. 4 ms leaves a probe only 1 ms for its answer,
which a loaded node may need. The timeout is now one deadline. With one round trip added, a network that slowed everywhere had
elections; with two it has none.

## A delay that took a second

`delay=10` cost 27, 122 and 1,080 ms in three runs, and random delays in the simulator reproduced the last. The onset of a delay is a
silence in both directions. If the standbys noticed it first, they elected. If the leader did, it found them late, and would not hand
over to them for a second. A degraded leader now ignores that, and skips the reservation of the term, which cost a slow round trip.
**Wrong guess:** that steal time had raised the allowance for the node's own timer.

## A flapping gateway

Cuts of 32 ms every 49 ms never reached the failure timeout, and the gateway kept sending `Pending`, so its sessions stayed: 15% of
a four-node cluster's orders missed. A node cannot count its own stalls, because a stall of the host would degrade every node. Its
peers count them instead. They must agree across two zones, or a flapping zone could accuse a healthy node.

## Orders across an election

`check_orders_across_an_election` once failed because its second order raced the end of the leader's link, and was given a wait of 100 µs.
That removed the race from the test, so the race is now a test of its own. With syncs of 5 ms and 300 seeds:

| Second order | 3 syncs | 4 | 5 | 6 |
|---|---|---|---|---|
| at the kill | 210 | 52 | 37 | 1 |
| 100 µs later | 296 | 0 | 2 | 2 |

Every order was accepted, in order. The three syncs are the vote, the new leader's first entry, and the fence with the orders behind it. An order
that is in doubt may be resent only after the fence has committed, which is the fourth. The test's node has one log with one write at a time, so
any other write costs a further sync: in seeds 11 and 63 the votes of the partition and of the control group were one sync apart. In seeds 133 and 171
[a fence from an earlier term](bugs/order_after_failover_waits_for_fence.md) voided the orders, which is fixed. So three syncs are
the cost on an otherwise idle log, and no bound. The promise is 1 s.
