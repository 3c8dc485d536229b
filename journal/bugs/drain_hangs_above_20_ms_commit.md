# Leadership never moved if a commit took over 20 ms

- **Found by** the independent test of the cluster area.
- **Symptom.** With syncs of 40 ms under load, `drain` never finished.
- **Cause.** The preferred leader had to acknowledge within a constant 20 ms.
- **Fix.** The leader keeps a moving average of its commit latency. That limit, and the deadlines of a hand-over, are at least twice the average. One stall raises it by little.
- **Test.** `hands_over_to_the_preferred_leader_when_every_commit_outlasts_the_handover_timeout`, with the planted bug `FixLagLimits`.
