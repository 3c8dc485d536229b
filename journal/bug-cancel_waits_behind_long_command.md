# A cancel waits behind another firm's long command

Status: open

- **Found by** the benchmarks and the independent test of the timing promises.
- **Symptom.** A cancel waits 0.4 to 1.2 s behind a mass cancel of a million orders, or a large sweep.
- **Cause.** A partition applies its commands in order, each to its end.
- **Not fixed.** No change was tried.
- **Test.** The known-issue script `cancel_waits_behind_long_command.py`. With 300,000 orders a release build shows 65 ms, against 4 ms without the trigger.
