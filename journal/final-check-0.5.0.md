# The final check of 0.5.0

All runs used a release build of `43b0f1cd`, which has the last change of the product's code. They shared one host with 32 CPUs with each other and with compilers, so they say nothing about latency.
A language model that wrote none of the fixes ran the reproductions and followed the manual. No person has reviewed this.

| Run | Result |
|---|---|
| The 190 scripts of the bugs of 0.4.0 | 165 pass, and 10 show a known issue. 14 were replaced for a reason in their journal files; two of those pass with a new confirmation option. One needs Chromium, and did not run |
| The scripts of the 26 bugs that the last independent tests found | 24 pass, and 2 show a known issue |
| The quick start, and the upgrade from 0.4.0, its reversal and the finalization, as printed, on three nodes | Every command succeeded. Two sessions had all 24,925 orders accepted, and the books and trades matched a model after each step |
| Cluster seeds from 6,000,000 | 10,000 ran, and [two failed](failing-seeds.md): 6,003,647 and 6,003,657. Both are errors of the checks, the second only by reading |
| Group seeds from 32,000,000,000 | A million ran, and none failed |
@@ROWS

## Timings

[The manual](../docs/concepts/performance.md) has them. Their build was `33485165` with an early form of the last fixes of cancel on disconnect, and with [a tuning of the credit](admission-credit.md#not-adopted-a-target-that-is-constant-from-40-of-refusals) that was then undone.
That tuning acts only while a gateway refuses over 15% of its orders, so the overloaded cases can differ in the release.

- The promised load met its limit in 20 of 21 runs, and in 19 with 0.4.0.
- **Beyond the capacity, 0.5.0 refuses more:** 3.9 to 7.7% against 2.1 to 3.5% in `failover`, and 7.5 to 11% against 5.6 to 7.6% in `peak`. Its cancels are faster in `goodput`. The likely cause is the lower latency target of [the credit](admission-credit.md).
- One `microburst` had a p99 of 102 ms without steal time, as one earlier `zone-down` had 122 ms. A stall of all disks gives such figures in the simulator, but that is not confirmed.
