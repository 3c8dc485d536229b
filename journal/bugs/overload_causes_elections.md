# Elections without a fault, and late acceptances, under overload

Status: open

- **Found by** the independent test of the timing promises.
- **Symptom.** `lotus bench --scenario overload --seconds 6` had 6, 2 and 2 elections, and accepted orders after up to 323 ms. `c7d5adb` had none, and 15 ms.
- **Cause.** The elections follow real stalls: a leader that is silent for one order deadline is [replaced](../eager-failover.md). In twelve runs on 32 cores, six of the seven with under 1% of steal time had no election, and one had 4. The five with 2 to 13% had 4 to 50.
  The late acceptances occur without any election, and are the load generator's: in six runs the latest took 130, 169, 236, 286, 334 and 120 ms, while a generator was 126, 156, 221, 271, 322 and 63 ms behind its schedule. The last run had 13% of steal time. Why the generator lags was not isolated.
- **Failed attempt.** A timeout of three deadlines still gave 2 and 4 elections at 3 to 4% of steal time, and 14 and 23 at 20%. It would add 10 ms to the failover of every stalled leader, so it was not kept. `c7d5adb` lacks the rule and has no election under bursts of CPU contention, but does not refuse clearly less: 4,724 and 1,909 of 78,000 requests, against 3,088 and 2,449 with 17 and 31 elections.
- **Why the rule for [congestion](../network-congestion.md) does not apply.** The script's stalls are real silences of 30 ms. Until one ends, the standbys receive exactly what a paused leader sends them.
  Waiting that long for a leader of a third of the partitions misses 1% of a second's orders, which is the whole allowance for a pause. So the first stall must cause an election.
- **Test.** The known-issue script `overload_causes_elections.py`.
