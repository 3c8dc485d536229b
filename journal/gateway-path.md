# The gateway's share of a request

## Problem

The budget for a request is 150 ns in the gateway, 50 in the leader's intake, 80 for its report and 130 on the way out. A
profile showed that the gateway decoded each report and encoded it again, that a frame's header cost as much as its one or
two items, and that a request of an idle session changed two trees and had a timer and an activation of its own.

## Each change by itself

The figures are instructions per request in `cargo bench -p lotus-sim --bench iteration`, counted by `callgrind` inside
`run_turn`. Each row adds one change to the row above. The host was too busy for times. The totals include the cluster's
start, and in `sparse` its 1,000 logins, so only their differences mean something.

| `open`: 48 busy sessions | Total | Dispatch: intake and reports | Session input | Timeouts |
|---|---|---|---|---|
| Before | 24,138 | 1,682 | 1,472 | 100 |
| Reports are copied, a session's consecutive ones in one call | 23,824 | 1,381 | 1,475 | 100 |
| Fixed layouts for headers and forwarded requests | 23,617 | 1,275 | 1,423 | 100 |
| One queue of timeout checks | 23,702 | 1,278 | 1,424 | 165 |

| `sparse`: 1,000 sessions at 20 requests/s | Total | Dispatch | Session input | Timeouts | Simulated L1 data misses of those three |
|---|---|---|---|---|---|
| Before | 82,674 | 4,186 | 3,200 | 1,118 | 271 |
| Copied reports and fixed layouts | 81,558 | 3,354 | 3,176 | 1,118 | 259 |
| One queue of timeout checks | 79,434 | 3,355 | 2,348 | 545 | 225 |
| Hot fields first, with `repr(C)` | 79,422 | 3,350 | 2,353 | 543 | 221 |

## Decisions

- **The queue of checks stays, although it costs busy sessions 85 instructions.** It saves an idle session 2,100, and a fifth
  of a venue's requests come from idle sessions.
- **Ordering the fields was dropped.** I expected the session's state to be most of its misses. It saved 2%, and a fixed
  order has to be maintained by hand.
- **The gateway does not write the log's record.** The leader has to find the instrument's index, and it needs the action for
  the firm's allowances, the barriers and the mailboxes. Writing the record at the gateway would save one encoding and one
  decoding, which I estimate from the profile at 200 instructions. It was built later, and saved 600
  ([order-path-budget.md](order-path-budget.md)).
- **Frames are still per partition.** A node leads two or four, and a gateway has 0.2 requests per partition and turn, so few
  frames to one peer would merge. They already share one send. It was not built.

## What remains

At `open`, the four steps take about 2,900 instructions, which is well above their 410 ns. No source file has more than a
sixth of a step. The work is spread over the socket's buffers, the guarded calls into the session, forwarder, applier and
sequencer processes, the symbol's hash, the firm's window and the table of replaces.
