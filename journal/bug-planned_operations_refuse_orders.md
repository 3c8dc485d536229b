# Planned operations miss deadlines

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** A rolling restart missed 5 ms in 44 of 138 seconds, and a drain missed 1.3% or more of a second.
- **Cause.** Not isolated.
- **Not fixed.** No change was tried.
- **Test.** The known-issue script `planned_operations_refuse_orders.py`. An idle release build of its three nodes passes. A debug build on a busy host misses 5 ms also without the trigger.
