# The first trace after a restart takes time in proportion to the day

Status: open

- **Found by** an independent test of the operators' commands at large sizes.
- **Symptom.** After a clean restart, the first `lotus admin trace` of a new order took 6 s behind 6 million requests in its partition, and 22 s behind 20 million. The next took 15 ms. The manual allows that only after an upgrade, a restore or a lost disk.
- **Cause.** Unknown. The time fits a replay of the day's log instead of a search of the [recorded output](../recorded-history.md).
- **Fix.** Open, and none was tried.
- **Test.** The optional known-issue script `first_trace_after_restart_scans_day.py`. On four busy CPUs and behind 5.7 million requests, the first trace took 20.8 s and the next 0.03 s. Without the restart the first took 0.05 s.
