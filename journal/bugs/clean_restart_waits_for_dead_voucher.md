# A cleanly stopped replica waits for a voucher that has crashed

Status: fixed

- **Found by** the independent test of the replication area.
- **Symptom.** Replica R stops cleanly, the leader L dies, and R starts again. It stays `probing`, although the third replica S has run throughout.
- **Cause.** Only L could vouch for R's [restart token](restart_beside_dead_replica_waits.md).
- **First fixed in part.** If L stops cleanly, it passes its share to S, and R resumes. Among five voters, R resumes without the voucher. The case remains in which the voucher of a group of three crashes or is cut off while R is down.
  - No rule among the three replicas fixes it. Suppose that R resumes with L if S falls silent after the stop, and with S if L does. Cut the link between L and S. R starts, reaches only L, resumes, and commits an order with L. R's disk is then rolled back to its state at the stop, and R starts and reaches only S. R and S see exactly what they would if L had died at the cut, so they resume without the order. Only one replica has had an old disk, for which the guarantees promise right answers. So one of the two cases must wait, and a design can only choose which.
  - A closed connection does not prove that L has vouched for nobody before it died. Holders outside the group could break the tie in a larger cluster, but a restart would then wait whenever one of them and S are down. That was not built.
- **Fix.** That proof assumes that R remembers only what its disk holds. [Its machine's memory](../restart-without-everyone.md) tells the rolled-back disk from the current one, so R resumes with either replica.
- **Test.** `resumes_with_whichever_replica_survives_its_absence`.
