# Cluster seeds that failed without a diagnosis

## Seed 4449: a plan whose archive was slower than its members

Two followers stayed `Stalled` after all faults had ended. They advanced, but stayed at the plan's `max_backlog_bytes` of 15,456.

A replica archives one batch at a time, of at most four times `archive_batch_bytes`, and a shard's replicas share one job queue. A simulated job takes as long for a few bytes as for megabytes.
This plan had batches of at most 1,932 bytes, jobs of 2.8 ms on average, and 11 groups, all busy with 100 logins a second. So a replica could archive about 62 KB/s, and the busiest partition committed about 54 KB/s
while it refused or voided half of its requests. The replicas did what they must on a disk that is too slow: they stayed at their limit, said so, and lost nothing.

Real batches have up to 8 MiB, so the disk's bandwidth limits them and not the number of jobs. The plans are unchanged, so such a seed can fail again:
enlarging their batches was tried and removed, because it loosened the workload. This diagnosis is a calculation from the seed's log, not a measurement of the queue.

## Seed 700043: the checker took a refused login for a connection

It reported a cancel on disconnect 43 ms after an attach, with a grace period of 300 ms. The cancel was right: the session's last connection had ended 2.9 s earlier, and its gateway, cut off and then paused,
logged that login's attach only on its return. The checker allows for such a late attach by counting from when the client went offline. But the client had meanwhile sent another login to the paused gateway,
which refused it on resuming, and that socket's close counted as the start. A refused login is never attached, so it no longer interrupts the interval. A login without an answer still does.
The test is `continues_an_interval_only_across_a_refused_login`.

## Seed 201019: no order for 1 s after a leader's pause

It is [a bug](bugs/restarted_leader_waits_for_disconnect_gate.md), and fixed.

## Seeds 410200 and 410465: the simulated operator

The first cut off two nodes of a group that still had three voters, because its growth to five had not ended. The schedule now waits for that.
In the second, a drain removed a voter while a command awaited its skip record. That [needs `skip-without`](bugs/healing_skips_reported_command.md), which the simulated operator did not run during a drain.

## Group seed 31,000,892,888

It fails at `8e2fd344` too, and is no hang. After an override, two empty replicas take 2,600 entries from the leader's memory. The seed's window has 4 entries and its sync takes up to 4 ms, so they need 4.8 s,
and the hand-over to the preferred leader is under way as the 5 s for progress end. The real window has 1 MiB.

## Seed 6,003,647: the simulated operator missed its own drain

It failed at `43b0f1cd`: a partition did not heal after the loss of a node. The only other node of that zone was draining, so the venue was right. The operator had ended that drain, and believed the node active.
By the log, the drain was submitted through a node that then lost power, and took effect after the operator's last look at the layout. The check is unchanged, so such a seed can fail again.

## Seed 6,003,657: a status request was answered after later orders

It failed at `43b0f1cd`. By reading, a firm's first `RiskStatusRequest` started [the scan of its orders](bugs/risk_state_omits_exposure.md), and is answered when that ends. Five later orders were rejected for a kill switch meanwhile,
and the checker counts the request as applied at its answer. No order was accepted out of turn. The check is unchanged.
