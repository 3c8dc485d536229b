# Reductions and the length of a turn

## Problem

A turn ended after 3 ms, but only between activations, and `Flush` and the timers had no limit. A process had no way to tell that it
should yield, so each long loop had its own constant or none.

## Decisions

- **One meter per thread.** Passing a budget through the book, the ledger and every sink would have changed each signature on the
  order path. A thread-local counter costs one addition, and pure crates need no runtime to charge it.
- **Each class has its own budget**, in reductions and in time. Time covers code that charges nothing. Reductions work in the
  simulator, whose clock does not measure work.
- **Once `Control` has used its budget, no request runs** in that turn, because a restart or link change may be pending.
- **The foreground budgets are 0.8 ms and not a 200 µs turn.** Each iteration sends to 15 peers, which takes about 135 µs. A turn that
  leaves ordinary input unfinished pays that again without reading anything new. The driver bounds the input, and long work yields after
  a slice of about 100 µs.
- **Links and monitors were deleted.** Nothing but their tests used them.

## A wrong guess

Separate budgets let an owner take orders from its mailbox after the class of cancels had used its budget, so a session's order could pass its earlier
cancel. Five of 12,000 simulated seeds showed it. An activation now always takes the urgent lane first.
