# Load generator

## Problem

The headline figure is a p99 of a few milliseconds, measured from the scheduled send time. Whatever the
generator adds is charged to the venue. It must hold 60,000 connections, offer 3 million requests/s, and
record every request, report and feed message for the checker, on the machine and disk that the cluster uses.

All figures below are `generator_lag_p99_ms`: how late the generator took a request from its schedule. They
were measured against a throwaway mock venue (real books and protocol, no replication or journal), on 32
vCPUs with a load average of 14 to 21 from unrelated builds. The tails are therefore noisy.

## Processes

Each generator, each subscriber and the prober is a process with one event loop. The file descriptor limit
forces that for generators. The others could have been threads of the coordinator, but the coordinator
spawns nodes and copies data directories during the load. A worker exits when its standard input closes;
after SIGKILL of the coordinator no worker or node was left running.

One generator with 6 sessions kept up with 700,000 requests/s (lag 0.18 to 0.33 ms in three runs, 50 ms in
one run while the machine was saturated). The first guess was therefore that `steady` needs only the four
generators that its 60,000 sockets require. That was wrong: a microburst has 400 requests from otherwise
idle sessions, one system call each, and all are due within 1 ms.

| `steady` at 120,000/s, 6 mock nodes | Lag, ms | Client p99, ms |
|---|---|---|
| 4 generators | 0.79, 2.39 | 2.08, 4.67 |
| 8 generators | 0.23, 0.10 | 1.45, 0.85 |

The default is now one generator per 15,000 requests/s, up to a quarter of the cores. Busy sessions per
generator matter for the same reason: at 375,000/s the lag was 1.67 ms with 24 and 0.16 to 0.34 ms with 6.

`epoll_wait` has millisecond timeouts, so a generator spins when it has a core and otherwise sleeps in 20 µs
steps. Against the mock, p50 was 0.02 ms spinning and 0.18 ms sleeping (on different scripts).

## Recording

Writing recordings to disk would compete with the journal's syncs, so they stay in memory. Keeping samples
instead of histograms lets the coordinator classify them afterwards, by outage or by faulted partition, and
join them with feed arrivals. Memory is in fixed chunks, so growth never copies, and is touched before the load.

| One generator, 700,000/s, alternating runs | Lag, ms |
|---|---|
| touched beforehand | 0.18, 0.30, 49.7 |
| faulted in during the load | 0.34, 33.5, 287 |

Transparent huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, on generators and mock alike) were expected to
help, since the profile is mostly cache misses in the order table. They made the tail worse: 0.96, 3.56 and
0.68 ms against 0.27, 0.16 and 0.34 ms. They are not used.

A script of 10 million rows took 4 s to read and 2.1 GB in the coordinator, and ran at 500,000/s with a lag
of 0.03 ms.

## Half the cost

One generator saturated below 500,000 requests/s. The first guess was the client library; `perf` showed that it was a fifth of the time outside the kernel.
These are nanoseconds per request by symbol, without the kernel and the polling loop, in three alternating runs of
`lotus bench --scenario throughput --nodes 1 --rate 400000 --generators 1 --sessions 6` on a host with a load average of about 30.

| Part | Before | After | Change |
|---|---|---|---|
| Workload and order table | 596, 463, 513 | 246, 172, 198 | arrivals are drawn 12 ahead and prefetched in three stages; responses are applied after their batch; the ziggurat method replaces a logarithm |
| Recording and samples | 358, 308, 317 | 284, 205, 239 | differences and digests; a sample is written once, at its outcome |
| `memmove` | 248, 238, 259 | 74, 89, 58 | fewer and shorter integers, no copy into blocks, results sent as they are stored |
| Client library | 262, 266, 211 | 192, 146, 176 | a report is passed by reference; the silence timeout is computed only when it starts |
| **Sum** | **1,464, 1,275, 1,300** | **796, 612, 671** | |

That is a factor of two, and the goal was three. The changes were timed together; each acts on its own row. The profile is now flat, with no symbol above 65 ns. Next would be
a fixed layout instead of `postcard` for the recording, and one clock reading per iteration instead of five.

A report or feed message is recorded as its number and a 64-bit digest. The checker only ever compared it with the journal's, so it checks as much as before, but a
violation no longer shows what the client got. The simulator keeps whole events, and each test of the checker runs on both forms. From the sizes of the
fields, a request takes about 90 bytes instead of 200.

`generator_us_per_request` misleads at low rates: an iteration that sends one request counts whole, so it showed 1.5 to 1.7 µs in these runs.

### What did not reach a factor of three

At 700,000 requests/s, `postcard` was about a third of a generator's time outside the kernel, most of it in `memmove` for integers of several bytes. A test program encoded
the three records of one request with uneven values. Times are the fastest of 15 repetitions on a busy Xeon host.

| Encoder | ns per request |
|---|---|
| `postcard`, as it is used | 205, 196, 188 |
| The same, pushing an integer's bytes one by one instead of calling `memmove` | 214 |
| A serializer of our own with the same bytes, whose integers need no loop | 113, 155 |

The guess that `memmove` itself costs the time was wrong: the cost is the unpredictable length of each integer. The serializer would save about a tenth of the generator's time, which is
a factor of 2.2 in all, for 170 lines that every stored format would depend on. It was not kept. With 60,000 sessions a request costs a generator 7.4 µs, nearly all in the kernel's sends.

## A run that seemed to hang

A run with a wiped standby once reached its script's timeout of 120 s, and eight repetitions ended in 14 to 23 s. A run with two killed leaders later did the same. There a healed replica had
[stored entries in the wrong order](bugs/archive_pieces_swap_on_shards.md) and stopped, and the benchmark waited its 120 s for that replica to catch up. That is the likely cause of the first run too.
The wait would then have ended with a mere warning. A replica whose output differs now ends it at once, and counts as a violation.

## CPUs and their time

The pinning used to be dropped without a word unless the host was 75% idle during one 100 ms, twice. It is now one reservation, which waits up to 3 s for that, and
otherwise warns and reports `is_pinned` false.

A node that spins uses a whole core, so its CPU time says nothing. Each driver adds up its idle iterations, and the status has the process's CPU time less those. An
idle iteration of over 20 µs counts as work, because its thread was probably descheduled; the figure can therefore only be too high.

## Steady depth

A precomputed mix of adds and cancels drifts: a refused cancel leaks its order for good, and the cancel of a
refused or filled order is rejected. Generators therefore follow their reports. Times and counts stay open
loop; only the content of a request depends on responses. An order id carries its slot in the generator's
table, so there is no hash map to rehash. At 375,000/s per generator, 4 to 50 of 2 to 3 million requests were
rejected, and in the unit test the depth holds when a third of all requests is refused.

## Measuring an outage

A probe that is sent at the scheduled time of a fault can be accepted before the fault is in effect, which
would report an outage of one round trip. The prober is therefore told when the fault has taken effect, and
only later probes count, while the clock starts before the injection. Waiting for a killed process to be
reaped would add its teardown to the figure, so a kill is SIGSTOP, then the message to the prober, then
SIGKILL. A cut link or a slow disk can cause its outage long after the first accepted probe;
`longest_probe_gap_ms` shows that case.

## Is the load the same as in 0.3.0?

The generator was rewritten for speed, and loads with 48 sessions now use four or five generators instead of eight. These are the journaled requests of
`throughput --nodes 3 --rate 15000 --seconds 8`, one run each. All four had 120,000 requests within 0.5%, and no refusal.

| Release | Generators | New, cancel, replace in % | Busiest symbol in % | Trades |
|---|---|---|---|---|
| 0.3.0 | 8 | 58.8, 36.2, 5.0 | 6.6 | 5,364 |
| 0.4.0 | 8 | 58.7, 36.2, 5.1 | 6.7 | 5,364 |
| 0.3.0 | 5 | 56.4, 38.1, 5.5 | 6.7 | 5,183 |
| 0.4.0 | 5 | 56.5, 38.0, 5.5 | 6.6 | 5,300 |

So the mix is the same at the same count. Fewer generators send about 2% more cancels here, because a generator adds an order whenever it has none in the symbol. That should vanish at high rates, whose books are deeper;
it was not measured there. Two differences are intended: a replace keeps its id unless `--change-order-ids` is given, which is cheaper for the venue, and fewer generators make longer writes for each session.
