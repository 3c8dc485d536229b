# The process runtime: typed cells, one thread, ports for all I/O

## Problem

Every order passes through several supervised processes, so a message has to cost tens of
nanoseconds. The same code has to run in the simulator, and 60,000 mostly idle sessions must be cheap.

## Options

These were compared by reasoning; only the chosen design was built.

| Question | Rejected | Chosen |
|---|---|---|
| Messages | `Box<dyn Any>`: an allocation per message | a typed ring buffer per lane, and one virtual call per activation |
| Identity | a pid per incarnation: every holder must look it up again after a restart | an address that outlives restarts; the incarnation is in `ProcessId` |
| Timers | a heap with lazy deletion: it grows with every reset | an ordered map with at most one entry per address |
| Clock | once per turn: a pause in mid-turn would go unseen and stale orders would be sequenced | once per activation |
| Restart | inside the failing call: siblings may be on the stack | by the supervisor's own process, in the highest class of the same turn |
| Socket buffers | one pair per socket: idle sessions keep their peak size | a pool; a socket holds a buffer only while it has bytes |
| End of a turn | when all foreground work is done: two processes that wake each other would stop I/O and timers | that, or after 3 ms (at first 1 ms; see [latency.md](latency.md)), followed by one pass of the `Flush` class |

## Measurements

`cargo bench -p lotus-runtime`, three runs, on a shared 32-vCPU AMD EPYC virtual machine at a load
average of 10. Messages have 64 bytes and a deadline.

| Operation | ns |
|---|---|
| message, 16 per activation, 1,000 processes | 31, 18, 18 |
| message, 1 per activation, 2 processes | 109, 89, 65 |
| message, 1 per activation, 1,000 processes | 102, 64, 63 |
| message, 1 per activation, 60,000 processes | 196, 93, 111 |
| clock read | 36, 36, 39 |
| synchronous call | 3.1, 2.8, 2.3 |
| cancel and set a timer at a random time, among 60,000 | 405, 532, 418 |
| create and start a process | 810, 753, 705 |

The target was 40 ns. Batched messages meet it. A lone message does not, and the clock read is more
than half of its cost. That read stays, because deadlines depend on it, and it is small beside the
microseconds of the `send` that a lone request also causes.

Replacing a timer is the dearest common operation. `set_timer` with a later deadline is one
comparison, so a process with an idle timeout should let its timer fire and set it again, rather than
cancel it on every message.
