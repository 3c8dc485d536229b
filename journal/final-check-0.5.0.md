# The final check of 0.5.0

Unless stated, the runs used a release build of `43b0f1cd`. The only later change of the product is [one of `rolling-restart`](bugs/rolling_restart_fails_if_node_ends_first.md). They shared one host with 32 CPUs with each other and with compilers, so they say nothing about latency.
A language model that wrote none of the fixes ran the reproductions and followed the manual. No person has reviewed this.

| Run | Result |
|---|---|
| The 190 scripts of the bugs of 0.4.0 | 165 pass, and 10 show a known issue. 14 were replaced for a reason in their journal files; two of those pass with a new confirmation option. One needs Chromium, and did not run |
| The scripts of the 26 bugs that the last independent tests found | 24 pass, and 2 show a known issue |
| The quick start, and the upgrade from 0.4.0, its reversal and the finalization, as printed, on three nodes | Every command succeeded. Two sessions had all 24,925 orders accepted, and the books and trades matched a model after each step |
| Cluster seeds from 6,000,000 | 10,000 ran, and [two failed](failing-seeds.md): 6,003,647 and 6,003,657. Both are errors of the checks, the second only by reading |
| Group seeds from 32,000,000,000 | A million ran, and none failed |
| The fault check for 30 minutes: five replicas, seed 20270112, 20,000 requests/s, on tmpfs | Passed: 35.8 million requests, with 2.5% refused. The longest gap with a quorum was 536 ms |
| The same with seed 20270110 on the shared disk, at `8e2fd344` | **Failed**: 269 gaps of a partition exceeded 1 s, up to 2.3 s. Every other check passed on 36.1 million requests |
| The fault check from `9a0cb64e` to this build, back, forward and through the finalization, at 120,000 requests/s, on the shared disk | **Failed** by one gap of 1.1 s in all partitions at once, on nodes of both releases and without an election, while a compiler wrote to that disk. Every other check passed on 52.1 million requests |

## Timings

[The manual](../docs/concepts/performance.md) has them. Their build was `33485165` with an early form of the last fixes of cancel on disconnect, and with [a tuning of the credit](admission-credit.md#not-adopted-a-target-that-is-constant-from-40-of-refusals) that was then undone.
That tuning acts only while a gateway refuses over 15% of its orders, so the overloaded cases can differ in the release.

- The promised load met its limit in 20 of 21 runs, and in 19 with 0.4.0.
- **Beyond the capacity, 0.5.0 refuses more:** 3.9 to 7.7% against 2.1 to 3.5% in `failover`, and 7.5 to 11% against 5.6 to 7.6% in `peak`. Its cancels are faster in `goodput`. The likely cause is the lower latency target of [the credit](admission-credit.md).
- One `microburst` had a p99 of 102 ms without steal time, as one earlier `zone-down` had 122 ms. A stall of all disks gives such figures in the simulator, but that is not confirmed.
