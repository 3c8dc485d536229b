# The cost of a request on the scheduler thread

## Problem

Nine nodes met 5 ms only up to 600,000 requests/s, and the 600,000 second on 16 nodes had a p99 of 5.6 ms. The budget for
3 million/s on nine threads is 3 µs per request over a gateway, a leader and two standbys, and about 1.3 µs if iterations are
to stay short. A request took about 6 µs, three quarters of it outside the kernel: `postcard` 14%, the mailboxes and their
bookkeeping 11%, the book 9%, prefetching 8% and `memmove` 6%.

An iteration lasts `F / (1 - ρ)`, where `F` is its fixed cost (about 9 µs per send, and one send per peer) and `ρ` is the share
of per-request work. A request waits for six iterations and 1.5 syncs. That gives 3.7 ms at the open from the measured 0.42 ms
and 0.8 ms; the median was 3.8.

## Each change by itself

Commit `703f7af` has an environment switch for each, and the next commit removes them. The load is `throughput --nodes 9 --rate
1000000 --seconds 2`, in three alternating runs on a quiet host. Each row turns off one thing.

| Without | p50, ms | p99, ms | Refused |
|---|---|---|---|
| (nothing) | 3.05, 3.24, 3.51 | 4.68, 4.89, 4.92 | 0, 0, 865 |
| Packed requests, commands and reports | 3.30, 3.48, 3.99 | 5.69, 5.73, 6.05 | 259, 991, 1,672 |
| Prefetching orders, levels and branches | 3.44, 3.48, 3.59 | 5.19, 5.40, 5.42 | 0, 319, 461 |
| Clients gathering their sends | 3.15, 3.46, 3.56 | 4.96, 5.13, 5.27 | 0, 0, 0 |
| Sequencing at once while nothing waits | 3.08, 3.17, 3.67 | 4.84, 5.04, 5.30 | 0, 138, 288 |
| Populating the heap in advance | 3.00, 3.04, 3.35 | 4.62, 5.02, 5.13 | 0, 44, 1,204 |
| Background threads avoiding pinned CPUs | 3.11, 3.26, 3.27 | 4.75, 5.01, 5.03 | 0, 100, 4,729 |
| Nodes gathering their sends | 2.98, 3.16, 3.32 | 4.55, 4.82, 4.86 | 0, 0, 0 |
| Prefetching the rings' slots | 2.89, 3.14, 3.17 | 4.50, 4.61, 4.89 | 0, 0, 0 |

Only the first three gains exceed the range between runs.

## Decisions

- **Packing.** Three kinds of item get a hand-written encoding; everything else stays `postcard`. Between nodes they reuse the
  member protocol's codec, so no report layout is written twice. The log keeps variable lengths, because at 1 million/s
  three copies and their archives already write about 170 MB/s.
- **No mailbox while nothing waits.** The design sent every order through its owner's mailbox. With an empty mailbox that
  only costs a cache miss, two hash tables and a reordering that made the gateway search its queue. Requests of one entry commit
  together, so a cancel gains no time by overtaking there. The mailboxes take over when the commit window is full or a batch
  has an eighth of their capacity. The owner remains the only writer of its book. A first version with a fixed limit of 1,024 failed
  two tests that use a mailbox of two.
- **Clients gather.** On loopback a node frees its clients' segments when it reads and acknowledges them. At 20,000 requests/s
  per session that was 130 ms of each second, and 70 ms with gathering. At the open, with half that rate, it made no difference.
- **Nodes still gather**, although this load does not need it: every node is equally busy here. It is for the leader of a hot instrument
  ([latency.md](latency.md)).
- **Ring prefetching was removed.** The hardware already follows a sequential write.
- **A batch for one book is prefetched too.** The guess that such a book is cached was wrong at 37,000 orders: its index then took
  6.5% of the leader.
- **Compiler flags were dropped.** In two runs each, `x86-64-v3` and a higher inlining threshold took the p99 from 6.0 and 6.2 ms to 5.4 and
  6.0, and to 5.3 twice. The first crashes on older processors, and `cargo install --git` applies neither. Inlining hints on
  the report path replace them; those were not timed alone.

## The limit

At 1.2 million/s a third of the thread is in TCP, and 4.5 µs per request in processes. The largest files there are the book's ladder,
store and index, 13% together, and no source line has more than 1.3%. A book operation takes 50 ns on one book, but 400 to 500 ns
over 4,000 books on a loaded host, even with prefetching, and three replicas each pay it. So 3 million/s needs another design, not
another local change: standbys that apply on their own threads would remove about a fifth, and sessions that connect to the leader
two of the six waits. Neither reaches 1.3 µs. More nodes do add throughput ([separate-machines.md](separate-machines.md)).

A hot instrument's leader spends 0.8 µs per request, including its sixth of the gateway work, and saturates near 800,000/s.

With `written`, six iterations of about 80 µs make the median 0.55 ms. The floor's iteration has no consensus, matching or feed. The
p99 of 2.6 to 3.0 ms is the microburst, which is 1.7% of the requests; one run without it had 1.3 ms.
