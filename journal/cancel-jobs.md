# Large mass cancels are jobs, and an order's fills have a limit

## Problem

A partition applied each command to its end, so another firm's cancel waited 0.4 to 1.2 s behind a mass cancel of a million orders or a sweep of
100,000 icebergs. The target is 10 ms. [The first decision](mass-cancel.md) rejected logged steps for two reasons: a selected order could escape, and a request
without an outcome counts as void after a fence.

## Keeping selected orders from trading

| Option | Verdict |
|---|---|
| A book with selected orders takes only cancels | Finding those books needs the owner's orders grouped, which takes tens of milliseconds for a million, or every book is locked meanwhile. Not built |
| An incoming order cancels the selected orders that it meets | Unbounded, and fill-or-kill totals, post-only and market protection all see dead orders. Not built |
| **An incoming order is declined if it would meet one** | A walk over the orders that it can reach, which the fill limit bounds. It needs no index, and passive orders keep resting in the same book |

The owner's own orders are declined too, so a job needs no cutoff: every order that matches its filter is one of its own. Grouping is a cache, so each replica does it between
commands, and the leader logs a step only once its own is complete. A step builds its selection for one book at a time, so no cursor survives a command except the instrument.

Whether a mass cancel is a job must not depend on that cache. It follows from the sessions' order counts, which overestimate a request for one side.

## The outcome

It is still the completion, with the count. An acknowledgement of the start would have needed a report in the schema, FIX and both libraries. Instead, the
commands that declare a request void, a fence of the requester's gateway and an attach of its session, first complete the job. Any command that is not known to be
independent does the same, so a new command is safe by default. The cost is the old stall when a failover or a change of phase falls into that second.

A generation must not complete a job first: those reports would take numbers that the lost history has used.

## Sweeps

The limit alone left a gap: the event allowance admits 100,000 events at once, which is 25 capped orders back to back. Lowering it would have throttled mass cancels. A second
bucket counts only the trades of long matches, and holds 1,000.

The limits are logged, and there are none before the first such command, so old logs need no rule of their own. The simulator draws limits as low as one order.

## Results

Single runs on a busy host, with three nodes on four shared CPUs and one step in flight. Beside a mass cancel of a million orders, the other firm's slowest cancel took 15 ms,
and the mass cancel 4.7 s, which is a thousand commit latencies. Three steps are now in flight. An earlier run under more load had one cancel of 2.2 s, and a run on a quiet host one of 206 ms.
A review found a cause that explains both: the gateway fenced any request after 500 ms without an outcome, which completed the job at once. A mass cancel now has 5 s.
With 300,000 orders and each node killed in turn 0.4 s after the start, the slowest took 7 to 15 ms.

The simulator found that the outcome of a FIX request had lost its `ClOrdID`, which the ledger kept only until the next request. The job now stores it.

[Later](jobs.md), more commands became jobs, and an attach or a fence no longer completed one.

On a quiet 32-core EPYC host, with six nodes under `steady` and all of these changes, in ms. These runs did not alternate with release 0.3.0.

| Heavy member | The other firm's slowest cancel | p99 in that partition | The heavy member's slowest request |
|---|---|---|---|
| A mass cancel of a million orders | 7.5, 6.8, 6.0 | 2.8, 2.3, 2.6 | 1,434, 1,126, 1,362 |
| Sweeps of 100,000 icebergs, throughout the run | 8.2, 5.0 | 2.7, 3.0 | 8.0, 6.1 |

In release 0.3.0 the other firm's slowest cancel took 411, 668 and 513 ms beside the mass cancel, and 1,200, 638 and 732 ms beside the sweep.
