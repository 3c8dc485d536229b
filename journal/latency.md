# First pass at latency and overload

## Baseline

Commit `24c7e0b` is the baseline against which later versions are measured. On 16 processes at the full
`steady` load it has no violation, also with `5:kill:owner=S0000:3` and `5:kill:all:1`. Its figures are in
[docs/concepts/performance.md](../docs/concepts/performance.md).

All runs here are on 32-vCPU virtual machines whose hosts had other tenants. Their noise is larger than most
single effects, and runs that shared the machine with compilers were useless: the I/O floor itself then had a
p99 of 135 ms.

## What the first runs showed

`steady` refused 0.2 to 1.3% of its requests, often a third or more of them in the first second, and the generators'
worst lag was 8.0 ms in almost every run. That is two scheduler ticks: processes that woke together shared a CPU.

Five variants of `open --seconds 3 --sessions 15000`, six runs each, set from outside the product. Each adds
one change to the row above, except the last. The figure is the refusals in the 600,000 second.

| Variant | Median | Range |
|---|---|---|
| busy polling | 5,600 | 3,384 to 17,598 |
| + Reno instead of BBR | 5,500 | 1,745 to 11,018 |
| + huge pages from `malloc` | 16,300 | 3,358 to 49,527 |
| + one CPU for each process | 260 | 121 to 2,581 |
| Reno and huge pages, sleeping, unpinned | 4,100 | 352 to 7,431 |

Pinning is the only clear gain. Reno was kept although its gain is within the noise: the host's default was
BBR, whose pacing can only delay a burst on a private network. Busy polling without pinning gains nothing in the
tail, so `busy_poll` stays off and `--cpu` implies it.

## What failed

- **mimalloc.** The guess was that huge pages would remove TLB misses. Instead single iterations took 9 to
  10 ms, and the stalls went with the allocator. The likely cause is the first touch of a 2 MiB page that the
  host has not backed. It was removed before it was committed.
- **Pinning on a busy host.** The first 30-minute run was pinned while compilers ran in another scheduling group.
  A node stalled for about 100 ms every second or two, and leaders changed. The kernel splits a group's weight
  over its CPUs, so one foreign task outweighed a node that could not move. Raising the group's weight took the
  stalls from 13 in one 5 s trace to none in 15 s. That run was stopped after ten minutes. `lotus bench` now pins
  only on an idle host.

## A leader that spent its time on segments

`hot` at 500,000/s on 6 nodes collapsed although the disk was mostly idle. Timing the loop showed gateways
making 35,000 iterations a second, each sending a few requests, and a leader whose iterations took 2 ms, a
fifth of it in `read`. Parsing its links then used the whole 1 ms turn, so orders expired in their mailboxes.

Three changes went in together and were not separated: a connection gathers its output when it sends more
than once in 200 µs, a turn may last 3 ms, and the firm window below. One run before and one after, on a busy
machine: 1,093,409 and 601,917 refused of 1.5 million. The first also had mimalloc, and a run without it and
without pinning had refused 27%, so this shows the mechanism and not the size of the gain.

## The firm window

The first window shrank to no less than 64 orders and 256 cancels per gateway. Sixteen gateways then kept 5,000
of a flooder's requests in flight, which is 5 ms of the leader's time, and 94% of the other firms' requests for
the flooded instrument were refused (at 0.3 of the full scale). It also reacted only to responses, so a flood's first
window was 20,000 requests per gateway.

Now the window stops growing as soon as a request is 3 ms overdue, shrinks eight times faster than it grows, and
may reach 4 orders and 16 cancels. At full scale 2.0 and 2.3% of those requests were refused, and 17% on a starved host. The flooder still has about
170,000 requests/s served. A 2 ms threshold would protect others better, but it is so close to the normal median
that one firm's legitimate 40,000/s would be throttled after every slow sync. It was tried later,
one run each on a noisy host: the other firms' p50 on the flooded instrument was 4.1 ms with 3 ms, 3.0 with 2 ms and 3.1 with
1.5 ms, and none reached a p99 of 5 ms. So 3 ms stays.

## Losing a zone

Elections took 80 ms, yet 48,373 requests were refused, two thirds of them in partitions whose leader had
survived: 20,000 sessions reconnected at once, and the 16 busy ones queued among them. With idle sessions
spreading their reconnects over 0.1 ms per session of their process, and background attaches at half the rate,
14,840 were refused. The price is that an idle session learns of a fill up to about 5 s later after losing
its zone. The two changes were measured together, one run each.

## Where the time goes

At 400,000/s a node's profile is flat: 46% kernel, mostly TCP, and 49% the venue. The largest items are cache
misses: the session table 9%, hash lookups 4% and the book 4%. A node then spends about 18 µs of scheduler turn
per request that it leads, and iterations last 0.5 to 1 ms, which six hops turn into a median of 4 to 5 ms.

Next to try: prefetch the sessions and books of a log entry's commands; index sessions directly instead of by
hash; touch the heap at start; batch sends with `io_uring`; detect a killed node before its sockets close, since
an outage after a kill equals the 60 ms timeout rather than the time of a reset.

## Stalls during a long catch-up

Wiping a node that held 2.5 GB, under the steady load, produced scheduler pauses of 30, 48, 144 and 256 ms, the
first 18 s and the last 32 s after its restart. The long ones caused elections, which a rejoining standby must
not. Six more partitions changed leader one at a time, 12 to 18 s after the restart, and two before the wipe;
those look like hand-overs by leaders whose disk seemed stalled, but that is a guess. Nothing was lost. The nodes
were unpinned and the page cache was cold. Suspects for the pauses: a log write that blocks at submission behind
archive writeback, and the address-space lock while a rebuild job maps or frees its state. Neither was tested.

To reproduce: run `steady` for 1,800 s with `--dir`, give the cluster new logins and the reserved symbols,
restart it with `--enable-faults`, and run `lotus bench --cluster DIR --scenario steady --seconds 60 --fault
10:wipe:standby=S0000:1`.

Both long pauses were on node 2, a source of the copy, and not on the wiped node.

With snapshot installation, a separate thread for bulk work and [a lock-free heap](heap.md), the same case had no pause and no
extra election, and took 27 s instead of 61. All the suspects were changed together, so the cause was never isolated. The live p99 still
rises by half during the backfill. It runs at 96 MiB/s, and 60 would still meet the 60 s; that has not been tried.
