# Every command that grows with the partition is a job

## Problem

[Only an owner's large mass cancel](cancel-jobs.md) ran in logged steps. Independent tests found seven other ways to hold a partition for 0.1 to 8 s. The project's checks bounded
an *activation*, which shows that a command yields to other processes. They did not bound an *entry*, which is what another firm's cancel waits for.

## The check

`crates/lotus-ledger/src/tests/command_costs.rs` applies each operator's command and costly request to a partition with 12,000 instruments and 84,500 orders, together with all that a leader would log
after it. No entry may reach 8,000 reductions or messages. Beyond the reported bugs it found:

| Case | Cost of one entry | Change |
|---|---|---|
| A session's first mass cancel in one small book indexed all of its orders | 97,520 | It indexes for as long as a search of the book would take, and then searches. Both take the same positions in the log |
| 50 mass cancels in a row, each just small enough for one command | 63,987 | A firm's consecutive ones share `max_atomic_cancel_count`, which refills at one order per microsecond of log time |
| 50 quote cancels in a row | 51,533 | the same |
| The start of a snapshot copied two arrays of the instruments | 1,142 | They are shared until one changes |
| A [mass status](bugs/mass_status_delays_cancels.md), a [deep uncross](bugs/deep_uncross_delays_cancels.md), the [day's boundary](bugs/day_boundary_delays_cancels.md) | | still open |

## Options

| Option | Verdict |
|---|---|
| Make the command take constant time | Chosen for the trading rules, which the pool now has once. The others have an output for each order or instrument |
| Let cancels overtake any paused command | Each continuation would have to survive a cancel and be in snapshots, and all orders would be refused meanwhile. Not built |
| A batch of commands from the leader for each kind, as for a change of phase | Each needs its own pacing, completion and failover. Not built |
| **More kinds of job** | They share the turns, the pacing, the requester and the rule that a selected order cannot trade |

A job of a new kind takes its first step in the command that starts it. So a small one is as atomic as before, without an estimate of its size, and rules version 4 runs the same code with no limit on that step.
A step counts visits as well as cancels, but nothing that a cache decides. The checker cannot predict such a step, so the journal names each canceled order, and the checker verifies that it was selected and that none is left.

| Kind | Between its steps |
|---|---|
| A halt of the venue | A request halts its own instrument first. Declining it instead would have refused orders that must be rejected |
| A withdrawal of quotes | A trigger's first step always includes the instrument of the fill, because the stops that the fill has triggered are activated next |
| A mass cancel of all firms | The books that it has passed take orders again. One job for each firm would have indexed every order first |
| The exposure at a first credit limit | The firm's orders count as selected. Its partition gives none of its credit away, and tells its peers that it has a deficit, so the other firms can trade under a new default limit |

## Commands that completed a job

Only an uncross trades without a request, so from rules version 5 the other commands of a day, of the listings and of the settings leave a job alone. An instrument's change of phase has no effect while
a job selects one of its orders, and the leader repeats it. For a large book, a job first takes one step, or a firm could postpone an auction for ever with mass cancels that select nothing. An
auction that is still open when the day ends has a deadline, so it does complete the jobs.

## Pace

With 500,000 instruments and 2 million quotes in 12 partitions, on three nodes that shared four CPUs with other work. The figures are the p99 of another firm's cancels, in ms, from single runs.

| Change | `halt --all` | First default credit limit |
|---|---|---|
| Jobs, with a step each millisecond and three in flight | 68 to 85 | 597 to 944 |
| The interval grows while a step holds its partition for over 1 ms | 48 | 671 |
| A step names the jobs that the leader has indexed | | 45 |

An operator's command starts a job in every partition, so a thread had twelve times the work of one mass cancel, and each partition's cancels waited behind three slow steps.

The long waits of the credit limit were a defect of the first jobs too. A step gave a *number* of jobs their turn, but the steps in flight, or a new job, changed whose turn it was. That job then indexed all of its orders inside the step.

On 32 cores that ran nothing else, the slowest cancel took 5.1 ms without a command, and:

| Command | Its duration, s | Slowest cancel, ms |
|---|---|---|
| `halt --all` | 2.4 | 8.8 |
| `resume --all` | 0.7 | 4.3 |
| `mass-cancel --all` | 1.4 | 6.6 |
| `end-day`, with empty books | 0.3 | 24 |
| The first `max_traded_notional` | | 84, and 26 at the p99 |

The last two miss 10 ms. The end of the day has its [boundary](bugs/day_boundary_delays_cancels.md). Under the credit limit no activation was long in reductions, but on the shared CPUs some took 19 to 64 ms, and a quarter of the samples were in the
kernel, growing the heap: each quote gets an entry in the exposure and a group in the index of the owners, on every replica at once.

## The outcome after a login or a fence

| Option | Verdict |
|---|---|
| Report the outcome at the attach, and cancel the rest later | The count would be wrong, or need a visit of every order |
| Let the request count as void, and continue | A void request would have had an effect |
| The leader holds the attach | The session would have no lease, so a cancel on disconnect could remove its other orders. It does not help with a fence |
| Withhold the reply to the batch | It delays the other logins of that batch |
| **Apply the attach, and answer `PendingOutcome`** | The gateway repeats it after each answer. A new connection then starts after the outcome. A fence opens an incomplete stream, on which every connection attaches before it counts a request as void |
