# The opening burst exceeds a p99 of 5 ms

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** The opening second has a p99 of 3.2 to 5.3 ms, and up to 7.2 ms with a slow standby.
- **Cause.** No defect is known; the order path has too little margin at that rate.
- **Not fixed.** No change was tried.
- **Test.** The known-issue script `p99_exceeds_deadline.py`. An idle release build refuses 2% of the burst. A debug build on a busy host misses 5 ms also without the trigger.
