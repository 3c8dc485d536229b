# The loops that did not yield

`docs/internals/bounded-work.md` listed seven loops that ran to their end. Times below are the low or median of nine runs on a
busy host, so they give only the order of magnitude. "Model" is a standalone program with the same container and the system allocator.

| Loop | Before | Change | After |
|---|---|---|---|
| FIX resend of 2,000 messages | 21,372 reductions, 1.7 ms | copy the frames, then write them in steps | 3,399 reductions and 0.08 ms at the start, 0.02 ms a step |
| 397 FIX orders after a filled gap | 2,779 reductions before their execution | the session's read loop takes them one at a time | under 100 a step |
| Compacting 8 MiB of output | 4,089 reductions; a copy of 8 MiB takes 0.3 to 0.9 ms in a model | segments of 256 KiB | at most 128 |
| Freeing a full FIX window | 0.64 ms per partition in a model | the watchdog frees 1,024 items a step | 512 reductions |
| Doubling the gateway's session table | 1.7 ms at 57,344 in a model | 8,192 in one table, the rest in 61 shards | no table above 8,192 at 100,000 sessions |
| Doubling a replica's log, which the page omitted | a copy of up to 32 MiB, computed | segments of 32,768 entries | 2 MiB |
| Freeing the log of a replica that leaves | up to 500,000 entries, computed | a job | at most 4,096 |

## Choices

- New FIX messages could have been interleaved with a resend. Some engines repeat their request for each message that arrives
  during a gap, so the link buffers new messages until the resend ends.
- A rewind could have numbered its repeated responses step by step. A confirmation's `TestRequest` could then overtake them and
  confirm responses that the member lacks. All numbers are therefore allocated and stored at the start.
- One step per poll is not enough by itself: the router polls a session for each report of a frame. A poll after the end of the slice sends nothing.
- Uniform segments or shards would add a dependent load to each order. The log and the session table keep one ordinary
  container at ordinary sizes, and add others only beyond that.
- The page's 10 ns per session was wrong for a doubling, which took 30 ns in the model.

## Not changed

A checkpoint copies the unarchived entries in one write. Postponing it until few are left could keep the shared log from being
recycled under sustained load, and splitting it changes recovery. It is long only after the archive has stalled.
