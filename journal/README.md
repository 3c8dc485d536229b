# Design journal

Each entry records one decision: the problem, the options with their measurements, and what failed. It describes the code of its time, and the
[manual](../README.md#documentation) the present. [`bugs/`](bugs) has a file for each bug, with its cause, fix and test.

## Runtime and threads

- [The process runtime: typed cells, one thread, ports for all I/O](runtime.md)
- [The I/O loop: dating input, sleeping and spinning](io-loop.md)
- [Reductions and the length of a turn](reductions.md)
- [An audit of the scheduler thread](scheduler-audit.md)
- [The loops that did not yield](remaining-loops.md)
- [Shards](shards.md)
- [Shards reach the peer links through mirrors](peer-mirrors.md)
- [Several gateways in one node](gateway-shards.md)
- [The identity of a gateway](gateway-identity.md)
- [Where background threads run](background-threads.md)
- [A feed thread behind one queue](feed-thread.md)
- [The heap: no locks, and huge pages that are populated in advance](heap.md)

## Latency and throughput

- [First pass at latency and overload](latency.md)
- [Where the time goes: six loads against the limit](where-time-goes.md)
- [The order path against its budget](order-path-budget.md)
- [The cost of a request on the scheduler thread](request-path.md)
- [The gateway's share of a request](gateway-path.md)
- [The cost of a FIX request](fix-path.md)
- [From a committed entry to its published events](apply-path.md)
- [Cache misses on the order path](cache-misses.md)
- [Short hops on sharded nodes](short-hops.md)
- [One million requests per second from 60,000 sessions](many-sessions.md)
- [The order and the pacing of a node's sends](send-order.md)
- [A budget of instructions for a request](instruction-budget.md)
- [Partitions per node, and other trade-offs at the open](partition-count.md)
- [Per-node cost from 16 to 64 nodes](cluster-size.md)
- [Healing and throughput on separate machines](separate-machines.md)
- [Timings of earlier releases and builds](earlier-timings.md)

## Overload and long commands

- [Admission by credit](admission-credit.md)
- [How much of a leader a flood may take](overload.md)
- [Each firm pays for the work that it causes](firm-allowances.md)
- [A debt stops the orders that are already in the log](pipelined-sweeps.md)
- [Commands that can pause anywhere](bounded-commands.md)
- [The cost of each event in a long command](long-commands.md)
- [Mass cancel: one command that pauses](mass-cancel.md)
- [Large mass cancels are jobs, and an order's fills have a limit](cancel-jobs.md)
- [Long commands run as jobs](jobs.md)
- [Replays are shared, fair and bounded](fair-replays.md)

## Books and the trading day

- [The order book's data structures](order-book.md)
- [One order pool for each partition](order-pool.md)
- [One set of rules and identities](venue-rules.md)
- [Protections in auctions](auction-collars.md)
- [Stop orders and other order terms](stop-orders.md)
- [At-the-open, at-the-close and good-till-date orders](auction-only-and-dated-orders.md)
- [A member's own trade file](member-trade-file.md)
- [Mass quotes and their protection](mass-quotes.md)
- [The cost of a quote entry](quote-path.md)
- [A million instruments](many-instruments.md)
- [Names of 32 characters on an order path of eight bytes](instrument-names.md)
- [Running the trading day from the log](trading-day.md)
- [The control group issues the trading days](issued-trading-days.md)
- [Bounding a leader's wall clock](wall-clock-guard.md)

## Members' controls

- [Cancel on disconnect: leases](cancel-on-disconnect.md)
- [Cancel on disconnect: timeouts that survive faults](cancel-on-disconnect-timeouts.md)
- [Roles and risk groups](roles-and-risk-groups.md)
- [A credit limit across partitions](venue-wide-credit.md)
- [Who gets unused credit](credit-allocation.md)
- [Drop copy numbers](drop-copy.md)

## Sessions and protocols

- [Member protocol encoding](member-protocol.md)
- [The client chooses the login epoch](login-epochs.md)
- [The gateway issues request ids](request-ids.md)
- [An order keeps its id](order-ids.md)
- [An order's lifetime starts when its sender lets go of it](order-lifetime.md)
- [Resolving requests that are in doubt](fence-then-resend.md)
- [Attaching everywhere, in batches](batched-attaches.md)
- [Attaching only where a session has traded](partition-usage.md)
- [A missed fill is replayed from memory](missed-reports.md)
- [Client timeouts, expiries and request ids](client-failover.md)
- [Moving sessions between gateways](gateway-moves.md)
- [FIX sessions on gateways that keep nothing](fix-recovery.md)
- [Refused FIX messages, finished orders and ExecID](fix-refusals-and-order-states.md)
- [ITCH is numbered by the ledger and created only for readers](itch-encoding.md)
- [MoldUDP64 senders do not coordinate](market-data-transports.md)
- [The Python client and the independent SBE check](python-client.md)
- [Audit of the member protocols](protocol-audit.md)

## Replication and failover

- [Driving the `raft` crate](replica-state-machine.md)
- [Components of a replica](replica-components.md)
- [A fast path beside the `raft` crate](replication-fast-path.md)
- [The cost of an entry](steady-replication.md)
- [Failure detection: interval, timeout and clock offset](failure-detection.md)
- [The outage after a kill](failover-time.md)
- [Replacing a stalled or slow leader early](eager-failover.md)
- [Backing off after an election that did not help](needless-elections.md)
- [A node whose links lose packets hands over](packet-loss.md)
- [Congestion is not a fault](network-congestion.md)
- [Planned hand-over](planned-handover.md)
- [Changing the voters of a group](membership-changes.md)
- [Five replicas](five-replicas.md)
- [An archive may have gaps](catch-up-and-backfill.md)
- [The catch-up rate follows the live rate](catch-up-rate.md)
- [Snapshots record the terms that they replace](snapshot-terms.md)

## Recovery and disasters

- [Recovery from empty and old disks](recovery.md)
- [A restart that does not need everyone](restart-without-everyone.md)
- [What readiness means](readiness.md)
- [Noticing that a majority has lost entries](proof-of-loss.md)
- [Requests behind a fence that proves a loss](requests-behind-loss-evidence.md)
- [Giving each recovery an identity](recovery-identity.md)
- [A history that went backwards](history-generations.md)
- [Power loss and partitions on separate machines](power-loss.md)
- [The standby site](standby-site.md)

## Peers and placement

- [Peer links: one dialer, and a relay for single cuts](peer-links.md)
- [Datagrams between nodes](peer-datagrams.md)
- [The control group: results in the log, state by gossip](control-group.md)
- [Placement: contiguous ranges instead of a spread](placement.md)
- [The placement planner: fewest moves, never two replicas in a zone](placement-planner.md)
- [Why drains and restarts missed deadlines](planned-operations.md)

## Storage and history

- [How log writes reach the disk](log-write-path.md)
- [Telling a torn tail from damage, and making recovery repeatable](log-recovery.md)
- [Compressing the log and the archives](log-compression.md)
- [Evidence of damage and of edited values](damage-evidence.md)
- [Reading the code against the kernel, `raft` and the manual](durability-audit.md)
- [Snapshots come from the live state](live-snapshots.md)
- [Snapshots and old output are recomputed in the background](history-by-replay.md)
- [Output is recorded in indexed chunks](recorded-history.md)
- [Closed days, full disks and backups](retention-and-backup.md)
- [The retention boundary is logged](retention-boundary.md)
- [An incremental backup links the files of an earlier one](incremental-backups.md)

## Formats and upgrades

- [Reading format 1 after the state changes](format-2.md)
- [Format 3, and an upgrade that stops the cluster](format-3.md)
- [Format 4: one rules version, and layouts that state their versions](format-4.md)
- [Version 5: changed rules beside the released ones](version-5.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Confining a defect of the ledger](ledger-failures.md)

## Operators' tools and security

- [Journal queries, the machine check and packaging](command-line.md)
- [Operating a live market](live-market-operations.md)
- [A release names what it releases](operator-command-order.md)
- [Live reference data](reference-data.md)
- [Reading CSV as people save it](table-input.md)
- [All-or-nothing directory commands](directory-transactions.md)
- [Never leaving or misidentifying a node process](local-processes.md)
- [Metrics and the web console](metrics-and-console.md)
- [The venue's stream polls the admin API](venue-stream.md)
- [TLS and connection limits](tls.md)
- [No file changes a secret](secrets-from-files.md)
- [Rotating the peer and admin secrets](secret-rotation.md)

## Testing and measuring

- [Whole-cluster simulation](simulation.md)
- [Cluster seeds that failed without a diagnosis](failing-seeds.md)
- [The history checker](history-checker.md)
- [Independent fault check](independent-fault-check.md)
- [Planted bugs outside the shipped code](planted-bugs.md)
- [Loosened checks](loosened-checks.md)
- [The final check of 0.4.0](final-check-0.4.0.md)
- [The final check of 0.5.0](final-check-0.5.0.md)
- [Random sequences of an operator's procedures](random-procedures.md)
- [Fuzzing the parsers](fuzzing.md)
- [Load generator](load-generator.md)
- [Heavy members in the benchmark and the simulator](heavy-members.md)
- [Real order flows](real-order-flows.md)

## The code and the manual

- [A design review of the whole workspace](design-review.md)
- [Crates along the path of an order](venue-crates.md)
- [The manual's structure and terms](manual.md)
