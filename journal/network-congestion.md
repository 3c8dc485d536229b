# Congestion is not a fault

## Problem

A node judged its links by delay and loss alone, and a saturated link has both. So an overload [logged out every session](bugs/network_overload_sustains_itself.md),
and the logins kept the network saturated. A leader whose link had really lost its bandwidth [could not hand over](bugs/congested_leader_hands_over_late.md).
Neither could show in the simulator, whose links had no bandwidth. They now have bottlenecks, with a queue of 20 ms that loses packets when it is full.

## Telling load from a fault

| Option | Assessment |
|---|---|
| The bytes in flight, or the socket's backlog | Not built. They are the rate times the delay in both cases |
| Ignore the symptoms while a credit is limited | Not built. A delay limits the credits too, and the symptoms precede the limit |
| Compare the nodes' rates in the heartbeats | Not built. It needs a new format, and at the capacity a fast node carries almost as much as a saturated one |
| Move the sessions slowly | Not built. It delays the answer to every real fault, and a lasting overload still moves them all |
| **The node's own traffic has risen by a quarter** | Chosen. With the rule for neighbors it passes a sudden overload: the first table |

Each further rule closed a case that the simulator or three real nodes showed:

| Case | Result without the rule | Rule |
|---|---|---|
| The credits interrupt the symptoms, so the verdict comes 300 ms after the rise | Six nodes: a third of the sessions moved | The earlier rate is the one before the first queue |
| Members' requests saturate a node's input, and its output falls | The rise was missed | Either direction counts, on all sockets of all threads |
| The load creeps up by 10% in each half second | Six nodes accepted 300 to 2,900 of 12,000 orders/s | A queue that builds gradually is load. A fault's delay is a step |
| The load doubles from 92% of the capacity, so no rate can rise by a quarter | One hand-over, after which 78% of the earlier load was served | A congested neighbor explains the symptoms |
| One leader is saturated from 90% of its capacity | Its sessions moved | Under heavy traffic the leaderships leave first, as an experiment. The sessions follow only if the symptoms stay |
| A fault begins together with a rise | It was never detected | After 0.5 s in which one node alone is impaired, the same experiment starts. It was [2 s at first](bugs/slow_leader_stays_two_seconds_under_bursty_load.md) |
| On a busy host the node's own stalls interrupt the evidence of a delay | One of two real delays counted as a gradual queue, for good | Only a short round trip ends a run of slow ticks |
| The logins of 15,000 sessions precede a limit on the links | One node took a rate far below its earlier peak for lost bandwidth, and moved 192 sessions | A rate above that of just before is no loss of bandwidth |
| The simulator's faults begin 100 ms after its flow of 650 kB/s | They counted as load | Traffic below 1 MiB/s explains nothing. 512 KiB/s was too low |

**Wrong guess:** that the neighbors' speeds alone would do. They are medians, and they travel behind the congestion.

## Results

Three nodes on links of 40 Mbit/s, with 600 sessions and `order_deadline=100ms`. The load is 8,000 orders/s and as many cancels, and five times that for 5 s. One run each.

| | Before | Now |
|---|---|---|
| Orders accepted per second of the overload | 10,100 to 13,600 | 17,600 to 20,600 |
| Fewest sessions logged in | 9 | 599 |
| Changes of leader | 23 | 0 |
| Longest cancel | 5.2 s | 0.5 s |

In the simulator, twice the capacity leaves 85 to 115% of it accepted, on three to seven nodes with deadlines of 5 to 100 ms.

## A link that has lost its bandwidth

The standbys decide, because everything that the leader says waits behind its backlog. They find it late if its frames are old and it is degraded, or if they are much older and the link
carries under half of what it did. Lateness was acted on only when it began, and the leader's next append undid that: three of four partitions then moved after 2 s.
A replica now also abandons a late leader at each tick and at each vote request, as it does a suspected one. That only forgets a leader, which is always safe.

The node itself had stopped being degraded, because its echoes became too rare. A heartbeat without an echo now gives a lower bound on the round trip.

## Timeouts behind a backlog

A gateway took a request that was unanswered for 500 ms for lost, and fenced its stream. The fence waited in the same queue, timed out after 200 ms, and its repetition voided the answer to it.
Both timeouts now grow by four round trips of the link. On five nodes at 20 Mbit/s, with about three times the load that they carry, in one run each:

| | Before | Now |
|---|---|---|
| Orders refused as `Unavailable` | 17,200 | 2 |
| Longest cancel | 5.4 s | 0.9 s |
| Until nothing was refused after the overload | 2 s | 1 s |

## The library's timeouts

On separate machines no gateway moved a session any more, but each session still disconnected twice. A lost packet on a quiet connection waits 200 ms for its retransmission, and then 400, so
thousands of response timeouts passed. Each cost a handshake, which in turn timed out. While a process hears a gateway, one of its sessions in a second now leaves for a timeout, so a single broken connection
is left as soon as before. The others wait for up to eight timeouts.

With 6,000 sessions behind a member's link that is too slow for their reports, 1,040 timed out in the first 4 s, and now 17. One run each. That link had no relief, so 850 more left once the eight timeouts had passed.
The Python library is unchanged.

## Costs

- Under heavy traffic, sessions leave a faulty node 75 ms later at the default deadline. Leaderships leave as soon as before.
- A delay or loss that begins within half a second of a rise in heavy traffic, or during a congestion, is acted on after 0.5 s. Pauses, cuts and kills are not affected.
- If a path loses many connections of one process to a gateway but not all, most of them are left after 1.6 s instead of 0.2.
- A load that creeps above one leader's bandwidth can still cause one hand-over.

## Do separate machines agree?

One host cannot show whether these rules hold where the network's limit is that of real machines, with their own queues and jitter. Six nodes and four load machines, with eight cores each, TLS and
`order_deadline=100ms`, saturated at about 500,000 requests/s of `steady` under 0.4.0. The question: at twice that, is 75% of the capacity still accepted, does any session move, and is the earlier load served again within 2 s?

**They do not.** The collapse is gone, but sessions still move, and recovery takes longer than 2 s. A base load of 39,600 sessions ran for 50 s, and 19,600 more sessions raised the total to 1 million
requests/s for 12 s. Each row is one run. The two sets of machines differ in speed, their network is tunnelled, and the load machines had up to 39% of steal time. Rates are thousands of answers per second.

| Machines; base load | Build | Base load before | Total in the overload's last seconds | Base load at the run's end | Disconnects of the base load | Changes of leader |
|---|---|---|---|---|---|---|
| first; 400 | 0.4.0 | 155 to 310 | about 370 | 355 | 146,301 | 53 |
| first; 400 | `18ebec15` | 365 to 400 | about 800 | 385 | 82,714 | 10 |
| second; 300 | 0.4.0 | 130 to 220 | about 450 | 260 | 178,831 | 102 |
| second; 300 | `18ebec15` | 185 to 270 | about 530 | 270 | 121,819 | 14 |
| second; 300 | `a20783e1` | 155 to 295 | about 320 | 205 | 99,608 | 33 |

The four load machines started their overloads up to 20 s apart, so the totals are approximate. Only the last run's history was checked: 12.1 million requests, and no violation.

- On the first machines no gateway moved a session for its links. The Rust library's response timeout did, which `f06e0b2e` then paced.
- The second machines could not carry even the base load. In the last run the nodes logged 88 pauses of their own process, and 12 diagnoses of a confirmed fault. `0fd0a416` removed one cause of such a diagnosis, and was not run there.
- Whether the last row is worse than the one before it because of the build or the hosts is unknown.

The remainder is listed with [overload_causes_elections](bugs/overload_causes_elections.md).
