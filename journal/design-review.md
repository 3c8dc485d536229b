# A design review of the whole workspace

The review followed one order from its socket to its acknowledgement, compared the architecture page with a
running node's process tree, and searched for repeated and unused code. It did not read the replica's
consensus code, the peer transport, the journal, the FIX engine or the book.

## Bugs

Each has a test that failed before its fix.

- `lotus fault delay=…` failed once a node had been removed, because it addressed every node id ever used.
- `lotus bench` accepted up to 256 nodes, although a cluster has at most 128. The limit had two definitions.
- `lotus journal export --kind commands` left the firm empty for a session whose attach was no longer
  retained. The export now starts from the firms in the first retained snapshot.

## Decisions

- **`Process::handle_message` has a default, which exits with an error.** 26 processes repeated an empty
  one. A default that dropped the message would hide a forgotten handler.
- **The runtime has one kind of sender.** Only its own tests used the type-erased `Recipient`. Links and
  monitors stay, although production code hardly uses them, because they are part of the supervision model.
- **`lotus-control` has one file per group of admin requests, as the node's admin API has.** Five hand-written
  fan-outs to the nodes became `map_concurrently`.
- **The native and FIX clients share `GatewayRotation`**, so their failover rules cannot diverge.
- **Process tests share one fixture and one timeout**, in `crates/lotus/tests/common` and `lotus-testing`.
- **A planted epoch bug travels in the log.** The ledger has no options, because a replay must agree with
  the live state, so it read the bug from a thread-local. Now the leader selects the bug from its options
  and marks the gateway epoch of each request with it.

## Left as it is

- The reference book repeats parts of `lotus-book` on purpose, and the Python messages are generated. The other
  similar passages are lists of fields.
- The benchmark and the simulator each convert session events for the checker. Sharing that would make
  `lotus-check` depend on the client whose results it checks.
- `partition/applier.rs` both applies the log and takes the gateways' requests, so an order passes through it
  twice. Both need the ledger and the streams' epochs.
- `Action::is_cancel` is also true for an order status request, which therefore shares the cancels' reserved capacity.
