# Per-node cost from 16 to 64 nodes

## Problem

A cluster must reach 64 nodes, 40,000 instruments and 250,000 sessions. If work and nodes grow together, a node's cost
should stay constant.

## Method

All processes ran once on one 32-vCPU host whose load average was 25 to 110, so counts are reliable and times are rough.
Every size had 3,906 sessions, 625 instruments, 4 partitions and 100 requests/s per node. None had a refusal, a leader
change or a violation.

    lotus bench --scenario steady --nodes 64 --sessions 250000 --instruments 40000 --rate 6400 --seconds 10 \
        --set order_deadline=2s --set failure_timeout=10s --set election_timeout=15s --set peer_heartbeat_interval=100ms

The idle rows are from `lotus up` with the default heartbeat interval of 15 ms, and `ss -ti`. The planner's are from the
model in its unit tests, in the dev profile, and include creating every node's report.

The simulator runs 64 nodes, 256 partitions and 40,000 instruments through a zone's power loss, with an outage of 100 ms
(`tests/scale.rs`). It has only 64 sessions: each member is a host, hosts have 8-bit addresses, and links are a full matrix.

## Results

| Mean per node | 16 nodes | 32 | 64 |
|---|---|---|---|
| Peer links | 15 | 31 | 63 |
| Of those, sharing a partition, at most | 4 | 4 | 4 |
| Idle: TCP segments sent per second | 1,003 | 2,060 | 3,081 |
| Idle: kB sent per second | 37 | 80 | 142 |
| Idle: share of a core | 4.8% | 7.1% | 7.2% |
| Idle: memory, MB | 126 | 125 | 124 |
| Memory with the reference data, MB | 224 | 319 | 554 |
| Memory after the logins, MB | 315 | 480 | 719 |
| Attaches sent (sessions × partitions) | 250,000 | 500,000 | 1,000,000 |
| Disk growth from the logins, MiB | 18 | 37 | 77 |
| Until all sessions are attached, s | 21 | 91 | 69 |
| The minimum that pacing allows, s | 7.8 | 16 | 31 |
| CPU time in that period, heartbeats included, s | 3.7 | 8.3 | 15.0 |
| Planner round, on one node every 250 ms: stable; healing, ms | 0.10; 0.17 | 0.24; 0.49 | 0.55; 1.0 |
| Encoded layout, bytes | 317 | 622 | 1,230 |

At 64 nodes the host was too busy to send the 4,200 heartbeats per second that were due; they would take about 10% of a core.

Three costs per node grow with the cluster. None prevents 64 nodes, and none has been changed yet.

## Attaches

Every session attaches to every partition, so the cluster's cost is quadratic: 64 million logged commands and 4.8 GiB for
one login of everybody. Each replica also reserves 96 bytes per configured login, which is 288 MB per node. The first order
does not wait for this, because a session attaches at once where it trades.

Omitting the background attach is wrong. It fences the previous connection and redirects the reports of resting orders,
and the client may have lost the list of partitions where it has any. Proposed design:

1. A session has a home partition, by a hash of its id. Its record there holds the login epoch and a bitmap of the
   partitions that it has used.
2. A login attaches at home. The answer carries the bitmap, and the gateway attaches only to those partitions. For the
   others it sends `ReplayComplete` with report number 0.
3. Before its first attach to another partition, the gateway commits that bit at home, conditional on its login epoch. A
   stale connection therefore either set the bit before the new login read it, and is fenced there, or is refused.
4. Session tables grow incrementally instead of reserving for every login.

A login then costs one attach plus one per partition used. The price is a second commit before a session's first order in a
partition, and a dependency of logins on the home partition's availability. Busy sessions can set every bit at login. This changes
the fencing argument, so it needs the simulator's paused-gateway scenarios and a planted bug in step 3 first.

Until then, `--partitions` bounds the cost: it is proportional to the partition count.

## Heartbeats

Every node sends to every other, but only nodes that share a group elect a leader on a suspicion. Proposed design: keep 15 ms
on those links and on links with requests in flight, and use 250 ms on the others, with the interval in the heartbeat so that
the receiver scales its timeout. A changed leadership claim is sent at once. An idle node of 64 would send about 500 per second
instead of 4,200. An isolated gateway would notice later that it has no majority, which needs measuring against the 1 s limit.

## Placement

A round grows slightly faster than the node count and stays under 0.5% of one core. At 64 nodes it exceeds the scheduler's
100 µs slice, at least in the dev profile, so it should move to a background job.
