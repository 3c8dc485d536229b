# The benchmark's preparation starved itself

- **Found by** the developers, in runs of `lotus bench --heavy-member full-replay`.
- **Symptom.** One run took 118 s instead of 30, and three timed out. On an idle host it takes 30 s.
- **Cause.** In the reproduction, the time went into the orders that create the history, not into the replays. The tool kept 2,048 in flight and resent each refused one at once. A slow venue shrinks the firm's window far below that, and the refusals then took the CPU that the venue lacked.
- **Fix.** The tool's own limit falls with each refusal and rises with successes, also for `--replay-loop`. With three debug clusters at `--scale 0.05` on three CPUs, the load now starts after 14 s. Before, one of six runs got there in 31 s, and the others not in 50. `--preload` keeps its fixed limit of 256.
- **Test.** `follows_the_capacity_of_the_venue_with_few_refusals`, which fails with a fixed limit. It tests the limit against a model of the venue; the whole run was only timed.
