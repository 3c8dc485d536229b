# A rejoining node slows matching

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** A rejoining node gives 1 to 3 seconds with a p99 over 5 ms, and can double the p99 on a shared disk.
- **Cause.** No defect was found. In the simulator a zone returns, with or without its data, and no order misses 5 ms
  (`misses_nothing_while_a_zone_returns_with_or_without_its_data`). So no protocol step makes matching wait for the transfer.
  The measured nodes share one disk and their CPUs, which the simulated ones do not. That is the likely cause, but it was not isolated.
- **Not fixed.** No change was tried.
- **Test.** The known-issue script `catch_up_slows_matching.py`. An idle release build missed 5 ms under its load in two of three runs. A debug build on a busy host misses 5 ms also without the trigger.
- **At 1 million requests/s** from 60,000 sessions on six nodes, one run with a wiped standby refused 38% and missed 5 ms in every second, also before the fault. The host withheld 6% of the CPU time. The node caught up in 9.5 s.
