# A budget of instructions for a request

## Problem

Release 0.3.0 needed 6,531 instructions for a request where 0.2.0 needed 4,148, mostly to track replaces, and no test noticed.
A timed test cannot guard that: on a busy host, two runs of one binary differ by more.

## Decision

`cost::budget` in `lotus-sim` runs itself under `callgrind`, and counts every `Runtime::run_turn` of three nodes with four threads each, and of their feed
threads, during 8,000 requests. Half of the sessions change ids in their replaces, and the orders and replaces of one of twelve are refused, so its cancels are
rejected. The test fails if the load has no refusals, if the count exceeds the budget, or if it is under 70% of it. The planted bug `SlowRequest` must fail it.

| Option | Count per request | Verdict |
|---|---|---|
| The test profile, `opt-level = 1` | 19,852 with four threads; 22,887 with one thread and 12,000 requests, before snapshots came from the live state | chosen: no further build, and it runs beside the other tests |
| The release profile | about a quarter of that | it would add a build of 2 to 4 minutes to every test run |
| Hardware counters | | virtual machines often lack them |

The count is not that of a release: it overstates small functions that a release inlines, and a lost `#[inline]` goes unseen. It also leaves out the kernel, the
driver, background jobs and cache misses. It catches added work on the path, which is what the loss of 0.3.0 was.

## Changes of the budget

| Count | Budget | Reason |
|---|---|---|
| 19,620 | 22,000 | the first |
| 23,626 | 26,000 | Each replica now records its reports and feed messages, which takes 4,200 and replaces replays that the count never included. The test failed on that change |
| 19,544 | 21,500 | Cheaper [recording](recorded-history.md#a-cheaper-encoding), and then [prefetching, calls to books and the feed](apply-path.md#prefetching-without-branches) |
| 55,163 | 60,500 | The first for a [FIX request](fix-path.md), which is a second test. Its load has no refusals, and every replace changes its id |
