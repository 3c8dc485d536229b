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

## Before the changes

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

## After the changes

Three costs per node grew with the cluster: [attaches](partition-usage.md), [heartbeats](failure-detection.md#idle-links) and
the planner's round. The same commands were repeated once, with `--partitions` kept at four per node, at a load average of
80 to 150. None had a refusal, a leader change or a violation.

| Mean per node | 16 nodes | 32 | 64 |
|---|---|---|---|
| Idle: TCP segments sent per second | 293 | 343 | 611 |
| Idle: kB sent per second | 14 | 17 | 57 |
| Idle: share of a core | 3.1% | 2.9% | 2.8% |
| Idle: memory, MB | 130 | 130 | 131 |
| Memory with the reference data, MB | 152 | 165 | 192 |
| Memory after the logins, MB | 203 | 245 | 326 |
| Commands sent for the logins (sessions × 3) | 11,700 | 11,700 | 11,700 |
| Disk growth from the logins, MiB | 0.1 | 0.2 | 0.3 |
| Until every replay is complete, s | 7 | 17 | 49 |
| CPU time in that period, heartbeats included, s | 0.9 | 1.5 | 2.3 |

The idle rows precede the limit on repeated probes. The attaches have not all disappeared: a session pays one with its first
request in each partition, and at this rate most sessions sent none.

What still grows per node: every node holds all credentials and instruments, a connection has a slot and a `ReplayComplete`
for every partition (about 110 bytes each, by the memory rows), and an idle link has four heartbeats per second.

## Placement

The first table's times include the model and are from the dev profile. These are from a release build of the model with 64
nodes; a plan's time is the least of five repetitions.

| µs per round | 128 partitions | 256 |
|---|---|---|
| Condensing the reports, median | 41 | 96 |
| Planning: stable, median | 29 | 70 |
| One node fails, maximum | 121 | 394 |
| It returns, maximum | 149 | 540 |
| One of four zones fails, maximum | 1,312 | 5,044 |

So a stable round fitted the 100 µs slice at the default partition count, and the rounds that follow a failure did not. Caching
each node's replication peers would shorten only some of them. Planning is a pure function, so it now runs in a job, and the
layout version rejects an outdated result. It uses the queue of short jobs, because a snapshot can occupy the compute queue for
seconds. The first row stays on the scheduler thread.

With two partitions per node and 9 to 64 nodes, every node leads two, has two successors and replicates with at most four nodes.
