# A fast path beside the `raft` crate

## Problem

In the `open` load of `cargo bench -p lotus-sim --bench iteration`, a request took about 24,000 instructions over all nodes, set-up included. The replica
processes and their frames had 37% of them, which is 34,000 for each entry of about four requests. The profile was flat. By summing its functions, Raft and
the conversions to its types had about 2,200 per request, the codecs 1,500, and polling the links' state 1,000.

## Options

| Option | Result |
|---|---|
| Append, send, acknowledge and commit without Raft's messages | Built. Raft still computes the commit index, and handles every other case. |
| Poll the links only when a version number has changed | Built. |
| Entries in shared 16 KiB blocks | Built, with one arena per group. In a shared one, an idle group's entries would each keep a block alive. |
| A flag that skips the rare parts of a flush | Not built: a flush has only about 320 instructions of its own. |
| Merge the entries of one gathered send | Not built: at the steady rate a partition has 0.75 requests in that time. |

## Result

The three changes were not measured separately. The latency of the whole path improved only slightly ([send-order.md](send-order.md)). The group
simulator runs the fast path in every seed.

The risk of a second path showed at once. Raft's step had just begun to renew the evidence behind a feed's `is_current`, and the fast path did not, so busy
replicas rejected subscribers. Both paths now call the same two functions for that ([steady-replication.md](steady-replication.md)).
