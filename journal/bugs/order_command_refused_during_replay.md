# `lotus order new` used up its retries during its own replay

**Found by.** The independent test of the clients area.

**Symptom.** With 600,000 earlier reports, every run exited with 4 and blamed the disk.

**Cause.** The gateway holds orders during a replay. The retries ended first, and did not read the socket between attempts.

**Fix.** After a refusal, the command reads the replay to its end. That attempt uses no retry, and the time between replayed
reports, up to 500 ms each, does not count against the staleness limit. A slow login or a stalled replay still does. The
first attempt goes at once, because it makes the gateway attach that partition first.

The command now [skips the replay](retention_boundary_findings.md), which has replaced that wait and its test.
