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

With the falling target, `fc1ce6c5` against `731f8fbb`, in the same way:

| Load | Window | Credit |
|---|---|---|
| 2.4 million/s on one thread: on time; p99 of the cancels | | 21.6, 19.1%; 17, 34 ms |
| 600,000/s on one thread: on time | 42% | 46, 87% |
| 2 million/s: on time | 76% | 83% |
| One instrument at 1.2 million/s: on time | 98, 87% | 82, 88, 78% |
| A flood: p99 of the others | 3.6 ms | 5.4 ms, and over 1% missed |

**The flood had become worse.** In the model, the other firms were late for the first 56 ms of a flood, which is over 1% of a run of 4 s: the limit waited for two deadlines,
and then halved once in each long round trip. A flood's limit now starts at the first slow round, with a fifth of the load, and that time is 9 ms. This change is timed only in the model.

## Which limit refuses

In percent of the offered requests, with the credit. "Queued" is the share that went through the leader's mailboxes, which happens when a commit takes longer than the deadline.

| Load | Credit | Expired in the gateway's socket | Expired at the leader | Queued |
|---|---|---|---|---|
| 2.4 million/s on one thread | 63 to 65 | 3.6 to 6.7 | 0.5 to 0.8 | 0.2 to 0.4 |
| One instrument at 1.2 million/s | 4 to 10 | 0 | 2 to 3.5 | 5 to 9 |
| 2 million/s | 0 | 0 | 2.1 | 7.7 |
| 1 million/s from 60,000 sessions | 0.2 to 3.8 | 2.2 to 3.4 | 3.4 to 5.2 | 4.6 to 8.5 |

A firm's window refused nothing in these. So below three times the capacity, stalled commits cause the misses, and not a limit that is too low.

## Without a gain

| Change | Result |
|---|---|
| An iteration reads 256 KiB from clients instead of 64 | At 2.4 million/s, under 1% expire in the socket, but 19.4 and 18.3% are on time, and the cancels take as long |
| The watchdog skips a session whose only request is answered | With 60,000 sessions the gateway had 5.95% of a shard's samples, against 5.38%. One run each |
| That, and a read prefetches its session's state | 5.15%, which is within the noise. Neither is adopted |

## Which limiter refuses after a stall

A temporary trace summed each limiter's refusals, the unapplied commands and the iterations over 4 ms. Runs of 3 s on a 32-core EPYC host, whose speed varied by half without steal time.

| Load | Finding |
|---|---|
| One instrument at 1.2 million/s | The leader's thread is the limit, not the disk: 3,000 to 6,000 committed commands wait, and it applies 1.1 million/s. Once the oldest is 5 ms old, every request goes through a mailbox, which **halves** that rate for about 60 ms. The credit refused 2 to 7% and the leader 1 to 6%, nearly all while the latency was above the deadline |
| The same, with orders refused instead of queued while the window is full | 1.3% refused, against 2.9 to 12.7%. One run |
| The same, with a credit that waits 200 ms before it starts | 0.5% refused, in a run in which the thread was seldom behind. In the simulator a later start changes the misses by under 1%, so it was not adopted |
| 2.4 million/s on one thread | The read budget of 64 KiB left some sockets unread for 43 ms, and their cancels with them. With 256 KiB, 0.5% expired in a socket instead of 2 to 14% |
| A flood | The other firms' p99 was 3.9 to 6.0 ms, and as high outside the flooded partition as overall. A lower target changed nothing |

**Wrong guess:** that the credit overreacts to a stall and refuses requests that would have been on time. In the simulator, a stall of the disks or a halved CPU speed misses the same number of requests with and without it.

## A capacity in the simulator

A reduction can now cost virtual time, so the real code saturates deterministically (`crates/lotus-sim/src/tests/overload.rs`). At 2.4 million/s it showed what the model of one queue could not:
a gateway's credit for a leader on its own thread saw no queue, kept the target of 100%, and starved the other credits at 6 to 7 ms. The queue was hidden by the 0.5 ms that were subtracted from
the wait in the socket, for a gateway that sleeps. One with 32 requests in flight hardly sleeps, so that allowance is gone.

| Variant, each added to the one above | Requests on time in 300 ms |
|---|---|
| Before | 121,000 |
| A limit falls no lower than the recent throughput needs at the target | 110,000 |
| No allowance | 192,000 |
| A limited credit also refuses orders that have waited 1.5 ms in the socket; not adopted | 192,000 |

The lower bound gains nothing in the steady state. It shortens the recovery after the onset by 20 ms, and one thread at 700,000/s then refused 13% instead of 29% on real processes, together with the removed allowance.
A limit now rises by a quarter of the step instead of half, and the target is 5 points lower when 70% are refused. Together those raised the share of the admitted requests that were on time from 88 to 96%.

## The leader sheds its own excess

`Saturation` refuses an order at once if the commands before it take over 70% of the deadline to apply, by the rate of the present backlog. That needs no round trip and no mailbox.
A cancel skips the mailbox whenever no other is queued.

I also removed the rule that sends a batch beyond an eighth of `mailbox_capacity` through the mailboxes, and restored it: a batch is proposed before it reaches the default, and the tests with small mailboxes need it.

## Both changes on real processes

One binary with switches, alternated, in runs of 3 s without steal time. The thread's speed still varied between runs by more than most of these differences.

| Load | Without | With |
|---|---|---|
| One instrument at 1.2 million/s: missed | 0, 33% | 6.1, 1.2% |
| The same: refused | 0, 11.6% | 3.3, 0.5% |
| At 1.5 million/s, for 2 s: missed; through a mailbox | 36%; 7.4% | 18%; 0.2% |
| 2.4 million/s on one thread: on time | 19.4, 22.4, 19.8% | 11.9, 18.8, 21.7% |
| The same: p99 of the cancels | 17, 15, 17 ms | 19, 11, 14 ms |

An episode of the hot instrument now lasts about 8 ms instead of 60. Some of the orders that it sheds would have been on time, because the thread often speeds up again; a share above 70% is not tried.

**The overload had become worse**, with a mean of 4.5 to 5.3 ms. The lower bound was then 90% of what the throughput needs. The benchmark's 48 firms are mostly below their share, so they have twice the limit
in flight, and the mean settles at twice 90% of the target. The simulator has two firms and could not show that. One run with the bound and the target 18% lower had the predicted mean of 4.1 ms and 22.6% on time.
The bound is now 70%, which gives about the same product. That value is not timed. In the model with 36 credits of 16 firms, it has all of the capacity on time, and 90% had 95%.

## Credits that share a bottleneck

A log of every round in the simulator showed why cancels stayed late. Three nodes have one thread each, a capacity of 240,000 requests/s, and a partition each.
A request to the local leader has two hops less. At twice the capacity its credit ended, at a mean of 4 ms, while the two others fell to 5 orders and still took 5.9 ms.
One gateway had 16,100 reports from its own partition, and 700 and 900 from the others. The falling target reinforced that: the credit that refused least had the highest target.

Each variant is added to the one above. The figures are the thousands of requests on time in each second, and the cancels' p99 in ms, from 80 ms after the onset. These runs are chaotic: a change of 0.3 ms means nothing.

| Variant | Twice the capacity | Three times | Five threads, 900,000/s |
|---|---|---|---|
| Before | 201, 6.1 | 137, 5.7 | |
| A rising latency starts a limit at once. Alone, it only lets the local credit win sooner | 194, 7.1 | 139, 5.5 | |
| **A credit for the whole gateway**, while its input waits for over a tenth of the deadline | 189, 5.5 | 102, 4.5 | |
| The target falls no lower than 50%; an order that expires at the leader counts as two deadlines; a limit grows only while it is reached | 186, 5.6 | 129, 6.5 | 665, 5.1 |
| **The target is constant once half of the orders are refused**, so an equal division is stable | 182, 4.8 | 124, 4.9 | 673, 5.2 |
| All credits of a gateway use its share of refusals, also unlimited ones | 182, 4.9 | 122, 4.9 | 654, 4.7 |
| An unlimited credit estimates the latest order's latency from its load | 184, 4.9 | 121, 4.8 | 659, 4.4 |

The last row shortens the onset. At twice the capacity, the cancels' p99 from 40 to 80 ms is 4.9 ms instead of 14.3. Without the row above it, its gentler first cut let one gateway win again (195, 6.2).
The refusals themselves take 30% of the simulated threads at three times the capacity. A real refusal is cheaper.

| Not adopted | Why |
|---|---|
| The lower bound of a limit allows for the firms that exceed it | No gain beside the gateway's credit |
| A limited gateway refuses orders that have waited for 30 or 50% of the deadline | No gain in any of the loads |
| The first cut is at least a half | The onset gains little, and a slight overload would lose much |
| A limit starts at 80 or 85% of the deadline | The onset is 3 ms shorter, and the steady state worse |
| A limit grows by at most a quarter in a round | A throttled disk refused 17 to 23% of the light firms' orders instead of 22 to 29%. But a firm that sends batches would [recover slowly](bugs/busy_window_recovers_slowly.md) again |
| The leader tells every gateway the others' share of refusals | Not built. It needs new messages, and the constant target has the same effect in a heavy overload |

On real processes, the gateway's credit and the lower bound of 50% changed `goodput` from a mean of about 4.5 ms to 3.3 ms. In the median interval of 10 ms, 0.6% of the admitted requests were late instead of about 30%.
The same share of the offered ones, 19 to 21%, was on time. A bound of 60% had 23% on time, and 28% of the admitted ones late. One run each, on a busy host.

On an idle host, in runs of 3 s, `sharded-overload` had 43, 44 and 52% on time, with a p99 of the cancels of 6.5 to 6.7 ms. Before, it was 35 to 45% and 8.1 to 10.6 ms.

**A short peak paid for it.** With 16 nodes no partition's credit had ever reached 32 orders, so the gateway's credit is the first limit there. A front-loaded open, 1 s after the logins, refused 1 to 3% of its run while its mean stayed
below the deadline, and 9 to 17% otherwise, or 30% with steal time. Its time goes to sockets, which a refusal does not save, so the target fell to 50% for little gain. The share of refusals now rises by at most 2 points in a round, and that target
takes 25 rounds. This last change is timed only in the simulator, and the earlier code was not run on that host.

## Is the credit the cause of the hot instrument's refusals?

Three runs of one hot instrument at 1.2 million/s had refused 1 to 7%, against under 0.5% for 0.4.0. One binary got a switch for each change of the last section. The table has the percent refused in six shuffled
rounds of 4 s on a 32-core host, and the percent on time in the simulator, for two seeds. There the hot leader's speed changes every 20 ms, by up to 2.5 times, or every node is paused for a quarter of the time.

| Variant | Real, up to 0.5% of steal time | Real, more steal time | Simulated: hot | Simulated: pauses |
|---|---|---|---|---|
| All changes | 0.1, 2.8, 9.1 | 8.1, 8.3, 9.8 | 57, 65 | 76, 76 |
| No credit for the whole gateway | 0.0, 0.2, 3.6, 3.9, 4.8 | 5.7 | 57, 65 | 76, 76 |
| No early start of a limit | 0.3, 0.8, 5.6 | 11, 17, 19 | 50, 62 | 76, 77 |
| Expired orders count as before, and a limit always grows | 0.7, 4.6, 8.0, 9.1, 12.6 | 10 | 55, 65 | 76, 76 |
| None of the changes | 0.4, 0.8, 0.9, 2.7 | 10, 12 | 45, 59 | 76, 77 |
| No credit at all | | | 27, 55 | 76, 76 |
| 0.4.0 | 0.2, 0.6, 1.3 | 28, 45, 64, at 7 to 14% of steal time | | |

**Wrong guess:** that the gateway's credit causes it. The refusals remain without it, and it changes nothing in the simulator. That load is at the limit of the leader's thread, and the host's speed decides most:
every run of this build with a median of 3 ms or more refused at least 8%, whatever the variant. Without steal time the earlier rules refused less, in too few runs to separate them from that variation, and in the simulator
they have fewer requests on time. So the changes stay. 0.4.0 also refuses half of the load on a noisy host.

## Not adopted: a target that is constant from 40% of refusals

An unrelated change made the simulator's test of twice the capacity fail, and other seeds showed that it had passed by chance. At that load about half of the orders are refused, so the target was still on its slope,
and took 100 ms to get there. The table has 30 seeds at twice and three times the capacity, with the cancels that were on time from 100 to 300 ms after the onset.

| The target is constant from | Seeds under the test's 97% | Worst seed | Seeds that failed another assertion |
|---|---|---|---|
| 50% | 13 | 91.2% | 2 |
| 40% | 0 | 97.3% | 1 |
| 35% | 0 | 98.3% | 1 |

It costs 1% of the requests that are on time at twice the capacity. Raising the share by 3 or 4 points in a round also helped, but would shorten the time for which a peak keeps its high target.

The test of three times the capacity had passed by chance too: it asks for half of the capacity, which was about the mean. The lowest target trades the two against each other. These are the seeds of 16 that fail each test:

| Lowest target; constant from | Twice the capacity | Three times |
|---|---|---|
| 50%; 50%, as before | 9 | 8 |
| 50%; 40% | 1 | 10 |
| 51%; 40% | 0 | 2 |
| 52%; 40% | 3 | 2 |
| 53%; 40% | 6 | 2 |

With 51% and 40%, the test of twice the disks' bandwidth then failed, as it did with 39% and 41%. It fails on 9 or 10 of 16 seeds with either pair of values: its light load misses the deadline in episodes, also without any overload.
The values were therefore undone, and no test was changed. **All three tests pass on their seed, and fail on about half of the others,** so any change of timing can fail one. The change that had done so, needless wakeups while
cancel on disconnect is off, was removed. A replacement of the three should judge many seeds, and would then favor 51% and 40%.

## What remains

- The first 30 to 40 ms of an overload are late. The orders that were admitted meanwhile are canceled at the offered rate, which alone can exceed the capacity.
- A mass quote counts as one request, whatever its entries, and does not count towards a flood.
- [FIX](fix-path.md) saturates long before the native protocol. TLS held 1 million/s with four threads at a p99 of 4.5 ms,
  and 1.5 million/s with seven at 7.9 ms. Changing ids at 1.5 million/s gave 6.7 ms. One run each.
