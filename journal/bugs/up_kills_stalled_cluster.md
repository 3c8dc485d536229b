# `lotus up` kills a cluster that stalls just after it trades

Status: fixed

- **Symptom.** All nodes stalled for 5 s. `GET /reference/versions` timed out, and the command exited and killed them.
- **Cause.** The request only served the printed hints, but any error ends the command, which owns the nodes until it detaches.
- **Fix.** Once the cluster trades, a failure to list the instruments or to record removed nodes is a warning. `--set` now waits up to 120 s for each step.
- **Tests.** `keeps_the_cluster_running_if_up_cannot_read_the_instruments`.
