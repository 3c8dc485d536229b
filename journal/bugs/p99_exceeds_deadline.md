# The opening burst exceeds a p99 of 5 ms

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** The opening second has a p99 of 3.2 to 5.3 ms, and up to 7.2 ms with a slow standby.
  The p99 also exceeds 5 ms in the second in which a zone is cut off, beside a flooding firm or thousands of subscribers, for cancels at three times
  the capacity, while 100,000 instruments are listed, and whenever the host withholds over 1% of the CPU time.
- **Cause.** No defect is known; the order path has too little margin at that rate.
- **Not fixed.** No change was tried.
- **Test.** The known-issue script `p99_exceeds_deadline.py`. An idle release build refuses 2% of the burst. A debug build on a busy host misses 5 ms also without the trigger.
