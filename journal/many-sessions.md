# One million requests per second from 60,000 sessions

**Problem.** On six nodes with three threads each, that load had 1% of refusals in two runs and a p99 of 177 ms in the third, and nobody knew why.

## Where the time goes

A temporary trace recorded each shard's phases, every iteration and log write over 1.5 ms, and the generators' iterations. One 32-core EPYC virtual machine ran everything.

| Work of one node | Cores |
|---|---|
| Sends to members: 63,000/s at 14 µs | 0.88 |
| Reads from members, and polls | 0.30 |
| Sends to peers, 38,000/s, and reads from them | 0.34 |
| Shard 0's routing, log and sessions | 0.28 |
| Replication and frames on the two other shards | 0.25 |
| Applying: 1.5 µs on a leader, 1.1 µs on a standby | 0.62 |
| Sessions on those shards | 0.16 |

All 18 shards are 88 to 98% busy, and the eight generators 93%. The background threads of all nodes take 1.3 cores. About 200,000 requests per second come from sessions that send three per second,
so each needs two sends and two reads that nothing can merge. Over loopback a send includes the receiver's TCP path.

**The p99 of hundreds of milliseconds is the generators' lag.** A generator without spare time takes very long to recover from a stall, and latency counts from the scheduled time.
With five generators the lag's p99 was 68 ms and the requests' 75 ms, while the gateways measured 2.1 ms at the median and 4.7 ms at p99, and 0.2% were refused.

**The refusals follow the time that the host withholds.** Over 80% of them are expired deadlines. Steal time also slows the virtual disk, whose median write goes from 0.4 to 0.7 ms.

| Steal time | Refused |
|---|---|
| 0.2 to 0.7% | 0.02 to 0.2% |
| 1.6 to 3.5% | 0.3 to 2.2% |
| 4 to 7% | 10 to 15% |
| 10 to 17% | 33 to 63% |

## Guesses that were wrong

| Guess | Result, one run each |
|---|---|
| 60,000 sockets miss the caches | With 6,000 sessions a send took 12.5 µs, and with 48 sessions 10.8 µs |
| A fourth thread for each node, with five generators instead of eight | The shards fell to 70 to 75% and responses to 2.0 and 5.2 ms, but the generators lagged by a second |
| Busy sessions' sends are the cost: gather them for 400 or 500 µs | The nodes' sends fell by 0 to 12%, and the latency did not |
| Ten generators | No gain: p50 3.6 against 3.4 ms |
| Shard 0 takes a quarter of the sessions instead of a third | It fell from 98 to 90% and the others rose to 97%; p50 3.4 ms in both |

So the nodes and the load need about 27 of the 32 cores, and a p99 of 3 ms is out of this host's reach. The peak of 2 million/s saturates both sides: the shards were 93 to 99% busy, and the generators 256 ms behind.
With `durability=written` the opening second on six nodes has a p99 of 1.7 ms, so its distance from 2.5 ms is the disk's. A burst of 10,000 requests still had 6.6 ms then, which is CPU time.

## Scheduling changes

| Letter | Change |
|---|---|
| C | The client's `Poller` sends for its busy sessions first, and for 12 quiet ones, or an eighth of the changed ones, before it reads again. It used to make all of a burst's 250 sends first |
| W | A driver writes to clients for as long as the iteration has lasted, alternates busy and quiet ones, reads 32 instead of 128, and postpones background work meanwhile |
| P | A partition proposes small entries at least 200 µs apart |
| S | A standby applies at most every 1.5 ms |

The variants alternated as switches of one binary, in runs of 3 or 4 s. These are all runs of that series but the first, which warmed up. Figures are the p99 in ms, with the percent of steal time in parentheses.

| Variant | Burst of 10,000 | 1 million/s | Opening second, six nodes | 16 nodes |
|---|---|---|---|---|
| None | 6.5 (0.7), 6.1 (0.5), 6.2 (0.1) | 5.2 (0), 6.8 (0.3) | 2.9 (0.1), 2.7 (0) | 9.4 (2.6) |
| **C** | **5.1 (0.1), 5.0 (0)** | 8.1 (0.3) | | |
| C, W | 5.8 (0.2), 6.3 (0.6), 5.0 (0.1) | 1.2% refused (1.7), 5.0 (0.3) | 2.6 (0), 2.6 (0.1) | 5.3 (1.4) |
| C, W, P, S | 6.1 (2.1), 5.4 (0.1) | | | |

**Only C stays.** It gains about 1.1 ms in a burst, and nothing measurable under the sustained load. A request that waits in the poller counts in its latency, but no longer in the generator's lag,
whose p99 therefore fell from 1.7 to 0.4 ms. The measured version made two passes over the sessions, where the present one sorts them. The budget now also needs 20 ms of continuous polling, since a program that polls
periodically would otherwise send for 12 sessions in each period. Neither change was timed alone.

I expected most from W, because a request waits for six iterations. It shortened the longest ones, and at 2% of steal time the sustained median went from 3.4 or 3.6 to 3.1 ms, with a faster disk in that run.
P and S together saved about 2.5% of a core on each partition shard, and 3 million/s on three nodes refused 2.3% instead of 2.9%, both within the noise. They also delay entries, and with them one overload test of the simulator failed.
The commits before "Remove the driver's time budgets, the proposal interval and standby batches" have W, P and S.

## Quiet sessions in the library

With 500,000 requests per second spread evenly over 60,000 sessions, each of eight generators has 16 µs for a request, and no two requests share a packet. One generator with 7,500 sessions at 50,000/s was profiled against one node.

| µs per request | Before | After |
|---|---|---|
| `send`, the client's half | 4.8 | 4.7 |
| `send`, the gateway's receive path, which loopback runs in the sender | 5.5 | 5.5 |
| `recv` and `epoll_wait` | 1.9 | 1.9 |
| User code, with the benchmark's bookkeeping and idle polling | 5.4 | 4.0 |
| The generator's lag at p99, in ms | 6.4 | 0.9 |

User code was all cache misses. A generator that had fallen behind visited each session six times, each time uncached, so it stayed behind. The steps were timed at 62,500/s, where the figure is the share of the time in user code and the lag at p99:

| Step, each with the earlier ones | User code | Lag, ms |
|---|---|---|
| None | 33% | 229, 383 |
| Prefetch the next machine; keep its connection keys and first command inline; keep one heap entry for its heartbeat, instead of one for each request | 27% | 182 |
| Read the deadline right after input or a timer; keep busy and quiet machines in two queues, instead of sorting and scanning one list in every iteration | 26% | 90 |

A separate heap for near timers, a count instead of the table of finished replays, and arithmetic instead of the generator's hash map followed, and took the lag at 50,000/s from 3.5 to 0.9 ms together.

- **Prefetching gained less than expected.** The first prefetch of a page stalls until its address is translated, and the host backs this virtual machine with small pages. The number of pages counts, and not that of lines.
- **Freeing a quiet session's empty buffers** should have let the allocator supply cached ones. Its free lists were scattered after the logins, so the miss moved into `malloc`. It was removed.

The full load ran three times on an idle host. The nodes were the same in all columns.

| | Before | After | After, with ten generators |
|---|---|---|---|
| Steal time, % | 0.1, 0, 0 | 1.7, 0, 0 | 0.7, 0, 1.1 |
| Generators' µs per request | 16.5, 16.2, 14.6 | 17.0, 14.9, 14.3 | 18.1, 16.7, 18.4, with idle time |
| Their lag at p99, ms | 511, 506, 179 | 612, 48, 40 | 1.7, 0.3, 0.5 |
| Refused, % | 21, 15, 7 | 29, 8, 5 | 18, 7, 21 |

**The goal of a p99 of 10 ms is missed.** The kernel takes 12 of a generator's 16 µs, so eight have a tenth to spare at best. With ten they keep their schedule and the refusals remain: the nodes needed 38 to 48 µs per request, and their 18 shards have 36.

## Why `quotes` collapses

A profile at the full rate shows no queue that a better order of service would remove. The load's 13 processes leave each node two threads. While 77% of the requests were refused, both were saturated:
74 and 58% of their time was in the kernel, about 16 µs for each order, and the profile is flat. Each of a node's 67,000 orders in a second needs its own read and send, **whether it is accepted or refused**.
With everything applied, a node needs about 2.5 cores.

| Option | Judgment |
|---|---|
| The kernel's receive timestamps | Not built. TCP reports the newest segment of a read, which is no [lower bound](io-loop.md). A quiet socket has one request, whose date is already within an iteration |
| Read the newest input first | Not built. A cancel would wait in its socket as often as an order |
| Hold a refusal until the session's next output | Not built. Only that saves a send, but a session sends every 150 ms. A gateway promises a response within two deadlines, and the libraries leave it after 200 ms |
| The [gateway's credit](admission-credit.md#credits-that-share-a-bottleneck) | 5% on time on an idle host, where a busy one had 1% without it. 89% are still refused |

## The driver's budgets

One binary with switches, on an idle 32-core EPYC host. These are all runs with at most 0.1% of steal time. *Burst* is `microburst` for 5 s, with its p99 and the share that is late, and *goodput* the share on time.

| Variant | Burst | Goodput |
|---|---|---|
| None | 5.7 ms, 1.85% | 21.3% |
| B: busy sessions are read and written before quiet ones | 5.7, 1.76% | |
| B, and R: a backlog of output delays no read | 5.4, 1.40% | |
| R, with 24 reads and 12 writes in an iteration | 5.7, 1.56%; 5.3, 1.31%; with B 5.6, 1.59% | |
| R, and shard 0 doubles its budgets and its interval for peers | 5.2, 1.21% | |
| S: a turn's output to peers and to the log leaves before its background work | | 24.6% |
| S, with three times the background budget | | 20.7% |
| Sends to a member at most every 800 µs | | 22.9%; with S 24.1% |
| R and S, with 8 reads and 8 writes | | 26.7% |

**Only R is adopted, and only for the length of a burst:** in a lasting overload the responses would fall ever further behind. That bounded form is not timed.
S and the larger budgets of shard 0 look promising, but each has a single run, and their cost to the opening second is not measured.
With 500,000 requests/s from quiet sessions, the generators lagged by 70 to 420 ms in every variant. Shard 0's larger budgets refused 7% there, against 11 and 19%.
