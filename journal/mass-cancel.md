# Mass cancel: one command that pauses

**Problem.** A firm can have tens of thousands of orders in one partition. Canceling them in one activation would hold the scheduler for milliseconds, and with it eleven other replicas and the heartbeats.

**Options.** The first two were reasoned through and not built.

| Option | Why not |
|---|---|
| Several logged steps with a cursor in the ledger | Other commands run between steps. A market maker requotes right after its mass cancel, so a step needs a cutoff, and the only one available is the order's reference. A replace or an iceberg refresh gives an old order a new reference, so it would escape. The outcome also could not be the completion: after a fence the gateway treats an unanswered request as void, although half of it had happened. |
| A list of orders per session | No scan, but two more links in every order and two more cache misses in every insertion and removal. |
| One atomic command whose application pauses (chosen) | The partition's later commands wait for it. |

The pause is invisible in the log, so it needs no state in snapshots, and a new leader simply finishes the entry. Arena order differs between a live book and one restored from a snapshot, so the scan collects the orders and they are canceled by reference. Each cancel has its own command position, so that a skip record cannot contradict output that an earlier slice released.

`SessionRecord` counts live orders from the reports, in a cache line that is already loaded. A mass cancel with nothing to cancel therefore scans nothing, and the others stop at their last order.

**Venue-wide requests** are one request per partition, with the wildcard symbol `*N`. One request id with 64 outcomes would have needed a second path through the gateway's, the clients' and the checker's exactly-once accounting.

**Overtaking.** Served as a cancel, a mass cancel passes its own session's queued orders, which would then rest after it. Waiting behind them would put it behind the flood that it is meant to stop, so the sequencer refuses them. The planted bug `MassCancelMissesQueuedOrders` shows that the simulator reaches this case.
