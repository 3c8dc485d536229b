# An overload delays cancels beyond the order deadline

Status: open

- **Found by** the measurements of [admission by credit](../admission-credit.md).
- **Symptom.** The first 30 to 40 ms of an overload are late, and so are a few percent of the later cancels. At three times the capacity their p99 is 7 to 13 ms instead of under 5.
- **Cause.** Responses show a queue only after it has formed, and the orders that were admitted meanwhile are then canceled at the offered rate. A stall of the disk or the thread repeats that.
- **Narrowed.** Cancels used to stay late throughout, because the credit with the shortest path took a shared thread and kept its latency at the deadline. Credits now [share a bottleneck](../admission-credit.md#credits-that-share-a-bottleneck),
  and an overload of sharded nodes went from 8 to 11 ms to 6.5 to 6.7. `shares_saturated_threads_between_gateways_and_partitions_and_answers_cancels_on_time` in `crates/lotus-sim/src/tests/overload.rs` fails without that.
- **Failed attempt.** An estimate of the queue from a tenth of the deadline on halved the first peak of the script below, but its p99 stayed at 216 ms.
- **Second failed attempt.** [A steeper fall of the target](../admission-credit.md#not-adopted-a-target-that-is-constant-from-40-of-refusals) helped, but failed another test. At twice the capacity, up to 9% of the cancels are late from 100 to 300 ms after the onset.
- **Test.** The optional known-issue script `overload_delays_cancels.py` puts three nodes on one CPU, with a deadline of 100 ms. It refused over 1% of the cancels before. Now their p99 is 220 to 340 ms.
