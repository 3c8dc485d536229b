# Crates along the path of an order

## Problem

One crate of 15,000 lines held the ledger, partitions, gateway, feed and wiring. Its imports had cycles: the partition
and the reference data extended `Node`, and the ledger used the node's options and the journal's `Entry`. Nothing
enforced that the ledger is a function of the log alone.

## Decision

There is one crate for each stage, and three small ones for what the stages share: `lotus-options`, `lotus-frames`
and `lotus-access`. One common crate was rejected, because it would have no single job and would make the partition
depend on logins. The ledger takes an entry as an index and bytes, since `lotus-journal` depends on the runtime.

The admin server was meant to move into `lotus-node`, but stays in `lotus`. It uses `lotus-admin`, which depends on
`lotus-node`, and it would make the simulator depend on HTTP crates.

Small functions on the order path that cross a crate boundary are `#[inline]`. The split's effect on speed was not
measured.
