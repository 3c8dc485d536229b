# Heavy members in the benchmark and the simulator

## Problem

One session within every limit could freeze all three replicas of a partition, and no test noticed. The benchmark's
firms were all polite, and the simulator's books held a few dozen orders.

## The benchmark

A script could express most of these members, but not a login without a position, or a preparation that retries
throttled orders. One worker therefore drives the heavy firm, a counterparty and a bystander. The bystander misses a
fill first, because the worst case for a cancel was the replay that it waited for.

Three nodes at 5,000 requests/s for 5 s, with a deadline of 100 ms, on a host with more runnable threads than cores.
Counts are reliable; times show only orders of magnitude.

| Kind | Before bounded work | After |
|---|---|---|
| `fill-or-kill` | one activation of 1.3 s, 14 leader changes, 61% of other orders refused | at most 1,166 reductions, no leader change, none refused |
| `unknown-cancel` | 2.3 million journaled | 21,247 |
| `kill-switch` | 1.6 million journaled | 14,061 |
| `full-replay` | the bystander's cancel took 4.8 s, after 4 refusals | 0.7 s to its report, none refused |
| `mass-cancel` | 3.9 s | 1.2 s |
| `empty-mass-cancel` | activations of up to 21 ms, but no refusal at this deadline | at most 74 reductions |
| `max-request-id` | no cancel succeeded | all did |

## The simulator

The book is just deeper than the limit of an activation, 8,200 shares, so any loop that charges for it and does not
yield fails. Such a seed needs large windows and rare snapshots, so only 2% of the seeds get one.
With the yield removed from the applier, all six commands failed, at 16,482 to 32,713 reductions.

## Wrong guesses

- After a mass cancel of 1 million orders, other firms got `Unavailable`. That looked like an overflowing peer link, and
  backpressure on the applier was half designed. The logs showed no reset: the partition was simply still applying.
- Applying a control snapshot one version at a time was written and removed. A compacted state lacks the old values of
  keys that were written again, so a prefix of it is not a state that ever existed.
- The first `iceberg-sweep` ended with 9.8 million lost reports. They were only late, so each session now sends a last
  request and waits for its report.

## Generators

A profile of one generator at 500,000 requests/s on that host showed about 1.5 µs per request, with no function above
10%: copies, cache misses in the order table, and the recording. Eight would be 75% busy at 4 million/s, so rates above
350,000 per generator now take more of the cores that the nodes leave free. One session cannot be split, so three
sessions are limited by three generators.
