# A failover can exceed one second

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** Gaps of 1.0 to 2.1 s on oversubscribed hosts, one of them with a slow standby.
- **Cause.** Not isolated.
- **Not fixed.** No change was tried.
- **Test.** The known-issue script `failover_exceeds_one_second.py`. It combines a slow standby with a contended CPU, and shows 1.7 to 4.1 s. Contention alone gave 172 ms.
