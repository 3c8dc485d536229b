# Shards reach the peer links through mirrors

## Problem

A partition or gateway on [another shard](shards.md) needs what `Peers` gives it on one thread: frames in order, a link's change before its frames,
claims before the frames that follow them, clock offsets, and failure detection that covers the thread that does the work.

## Options

| Option | Assessment |
|---|---|
| A whole transport per lane of partitions, on that lane's shard | A stalled shard silences its own links, with no new logic. But all nodes must agree on the lanes, a node with one thread pays for all of them, the peer port must pass accepted connections between threads, and gateways still need a mirror of each lane |
| A link per pair of shards that share a partition | No common setting, but two and three shards need six links, and every query of `Peers` needs a partition |
| **One link per peer on shard 0, and a mirror on every other shard** | Chosen. The sockets, the handshake and the callers stay as they are. Shard 0 copies every byte once more |

I proposed the first, because I expected one network thread to saturate. It contains the third, so the third was built first.

## Decisions within it

- **The view travels in the frames' channel.** A shared view behind a lock would be newer than the queued frames, and a frame of an old link would be taken for one of the new link.
- **A frame names the link that its sender knew,** and the source drops it if that has ended.
- **A stalled shard loses its claims.** The node's heartbeats continue, so no peer can notice the stall. The source counts its own checks at which the shard has
  taken no input, as lateness does, so a stall of the host withdraws nothing. The limit is one `order_deadline` while a link is busy, and the failure timeout otherwise.
- **Bulk frames share the channel.** Their own connection still keeps them from delaying other frames on the network, and they are paced by the sender.
- **A full channel resets the real link.** A reset that only the mirror saw would leave the remote replica with a gap that it does not know of.

## Where a request's time goes

A saturated node with one thread, on a busy host, by samples of the three scheduler threads: the kernel 36%, mostly TCP sends; replication and the journal 5%;
the runtime 5%; the transport 2%; the driver 2%. Frames already share one write per link and iteration. One frame for all partitions could save only a part of the transport's 2%, so it was not built.

Three changes were meant to shorten the hops of a sharded node: 40 µs between a link's sends instead of 200, sending before the log's write, and flushing the channels
between activations. They were measured only together, once, with seven threads per node. At 2 million requests/s the p50 and p99 stayed at 2.1 and 4.3 ms. At 3 million, refusals fell from 6% to 1.6%
and elections from 23 to 8, but that load misses either way, because of the synced log write. One run on a noisy host proves nothing, so they are not adopted.
