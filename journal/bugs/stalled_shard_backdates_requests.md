# A stalled shard gives new requests a timestamp from before the stall

Status: fixed

- **Found by** a review of the values that shards share. It was reproduced at the channel, and not observed on a cluster.
- **Symptom.** If a shard's thread is descheduled within a turn, an order that a member sends during the stall can be reported with a timestamp from before the stall, and so before it was sent.
- **Cause.** An activation reads the clock once, and a log entry has the timestamp of its first command. With one thread, all input of a turn precedes both. An inbox, however, also returned the batches that another thread had published during the turn.
- **Why no simulation found it.** The simulator delivers batches only between turns, and the checks bound a timestamp only from above.
- **Fix.** A turn that has lasted 1 ms leaves such batches to the next turn. Those from before its start are always taken, so long turns starve no inbox. Leaving all of them would change the latency of every hop, so a timestamp can still precede its request's arrival by up to 1 ms. The fix costs one reading of the clock for a batch that arrives within a turn, and is not timed. No release had shards.
- **A related attempt.** Letting a small entry wait across turns, as [tried for many sessions](../many-sessions.md), has the same effect with one thread: after a simulated pause, an order's timestamp preceded its send by 2.1 ms. Such an entry needs a limit on its age.
- **Test.** `keeps_a_batch_that_arrives_during_a_stall_for_the_next_turn` in `crates/lotus-runtime/tests/runtime/channels.rs`.
