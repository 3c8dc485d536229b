# The heap: no locks, and huge pages that are populated in advance

## Problem

Page faults were 2% of a loaded node's profile, and the first touch of a page that the host has not backed can
take milliseconds. With glibc, a thread that frees another's memory also takes that arena's lock, and job threads
run at low priority. That was one suspect for the 144 and 256 ms pauses in [latency.md](latency.md); it was
reasoned, not observed.

## Options

| Option | Result |
|---|---|
| glibc with huge pages | More refusals than without ([latency.md](latency.md)) |
| mimalloc alone | Iterations of 9 to 10 ms, at the first touch of each 2 MiB page |
| Populating everything below a high-water mark | Not built. mimalloc gives each class of sizes its own 32 MiB regions, so even a small node would touch about 200 MB |
| **mimalloc, and a thread that populates 8 MiB beyond each used page** | Chosen |

The allocator's wrapper compares one word per allocation, and wakes the thread once per new huge page.

## Result

During 2 s of `open`, the 16 scheduler threads together took 16 page faults. None was in a huge page of the heap:
they were in mimalloc's page map and the program's own mapping. Activations of 3 to 7 ms remained, but they came and
went with the host's steal time. The wrong guess was that the populating thread preempted the scheduler: confining
all background threads to other CPUs did not remove them.

[request-path.md](request-path.md) has the gain of populating by itself, and [cache-misses.md](cache-misses.md) that of the allocator
together with five other changes. The cost is about 50 MB on a small node, and a node never returns memory to the system.

## A scheduler that overtakes the populating thread

A sweep of 100,000 icebergs caused 14 and 18 leader changes. A profile by CPU showed each leader in turn clearing huge pages for about 5 ms at a time, from
a `memmove` into fresh memory. No lead is long enough for a buffer that doubles, and the populating thread is no faster than the scheduler.

The heap's first GiB is now advised as small pages, and the thread advises a page as huge only while it populates it. It then withdraws the advice,
because the kernel would otherwise collapse a partly used page later, and block its users meanwhile. The next trace had no such stall, and 6,400 short faults.
At a peak of 900,000/s two schedulers still met the thread on the page that it had just advised, so a page next to a used one now stays small.
Memory that a rebuild takes faster than the thread keeps small pages; that cost was not measured. Beyond the first GiB the long faults remain.

## Faults that remained under 1 million requests/s

A profile of six nodes still had two shards of one node clearing a huge page for 8 ms at the same time, and that node lost its four partitions in an election. There were two ways to get such a fault.

| Cause | Change | Effect by itself |
|---|---|---|
| A page stayed advised as huge for as long as the thread populated it, which takes 7.7 ms if the host has not backed the physical page. A shard that reached it meanwhile cleared a page of its own | The thread first populates and frees a scratch page. The kernel hands the same physical page back, so the long write happens outside the heap | In a C program with 1,000 pages, 329 scratch pages took over 1 ms and no page of the heap did. Those took 0.07 ms on average |
| mimalloc advises each further arena as huge, and a node has 720 MB after 4 s of that load | Its `allow_thp` option is cleared after the start | The test of the heap finds the flag `hg` on the second arena without it |

The scratch page doubles the thread's CPU time where the host has already backed the memory: about 0.5% of the nodes' in a run of 5 s. With `transparent_hugepage=always` the later arenas still get huge pages at their first touch. **Not built:** `MADV_COLLAPSE` of populated small pages, which blocks their users while it copies into an unbacked page.
