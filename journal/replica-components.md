# Components of a replica

`Consensus` was one struct in twenty files. Any of them could write any of its fields and any field of the `raft` crate, and the fast path repeated the
bookkeeping of a step, which had already caused a defect ([replication-fast-path.md](replication-fast-path.md)).

| Layer | Components | May use |
|---|---|---|
| Adapter | `RaftAdapter` | the `raft` crate's fields |
| Changed or read by every step | `Peers`, `VoteGate`, `Persistence`, `Election` | what they are passed |
| Stepping | `Core` | the above |
| Causing steps | `Replication`, `Handover`, `Transfers`, `Recovery` (with `Prober`, `Copier`, `Loss`) | `Core` |
| Routing | `Consensus` | all |

Components that exchange only events would be stricter, but would reorder effects that Recovery's clauses depend on. Only one cycle needed an event: `Loss`
asks for Recovery to restart. Elections and replication still both call `Core` and are called by it, and the fields of a `Peer` are shared.

The split kept the order of all effects, so the simulator could check it: 30,000 group seeds committed 4,755,026 entries before and after.
