# A rejoining node slows matching

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** A rejoining node gives 1 to 3 seconds with a p99 over 5 ms.
- **Cause.** Not isolated. The measured nodes share one disk.
- **Not fixed.** No change was tried.
- **Test.** The known-issue script `catch_up_slows_matching.py`. An idle release build missed 5 ms under its load in two of three runs. A debug build on a busy host misses 5 ms also without the trigger.
