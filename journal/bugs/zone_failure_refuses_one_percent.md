# One run of `zone-down` refused 1% and had a p99 of 122 ms

Status: not reproduced. The digest vote is excluded, and the figures fit a stall of the whole host or its disk

- **Found by** the benchmark, in one of six runs. The others refused 0.05 to 0.07%. Every partition had accepted a probe 10 ms after the kill.
- **What the figures mean.** A refused request counts as infinitely late. With 0.98% refused, the p99 is the latency of the 360th slowest answered request. So no 1% was held: 17,600 were refused,
  and a few hundred waited for 122 ms or more. The reported outage ends at the first accepted probe, so it shows no later stall.
- **A stop of one partition is a poor fit.** Orders are refused during a stop, and cancels are held for up to 1 s. To refuse that many, one of 16 partitions would have to stop for over 2 s, after it had accepted the probe.
  A new leader's [vote on its digest](wrong_standby_escapes_digest.md) holds nothing for over one `order_deadline`, and a dispute needs different output. A stall of all partitions for 125 ms gives that p99. All 16 nodes share one disk.
- **In the simulator,** with 16 nodes and 16 partitions. The nodes of a zone are killed at a random time, 0 to 2 ms apart. Shares are those of a run of 15 s.
  The full load is 120,000 orders and cancels a second from 48 sessions, with the bursts, and with a cost for each reduction.

  | Case | Runs of each version | Version 4 | Version 5 |
  |---|---|---|---|
  | 16,000 orders/s, one or four threads: most refused, longest wait | 76 | 0.002%, 8.6 ms | 0.002%, 8.5 ms |
  | 4,000 orders/s for 14 s, 2,000 sessions, cancel on disconnect: longest wait | 2 | 3.1 ms | 3.9 ms |
  | The full load: most refused, longest wait | 32 | 0.002%, 9.5 ms | 0.002%, 9.8 ms |
  | Then all disks stall for 125 ms: refused, 360th slowest | 2 | 0.63%, 125 ms | 0.63%, 125 ms |
  | Then all nodes pause for 125 ms | 2 | 0.67%, 123 ms | 0.67%, 123 ms |

- **Not shown.** The run's timeline was not kept, so the stall is inferred, and it explains only three quarters of the refusals; real nodes that share their CPUs may need longer for the backlog.
  The simulator has no shared disk, and would not show one that the nodes' own writes stall. Real nodes on four busy CPUs refused 10 to 40% in every run, which hides such an effect.
- **Wrong guess:** that seed 201019 has the same cause. [Its wait](restarted_leader_waits_for_disconnect_gate.md) needs a node that has just started.
