# The gateway issues request ids

## Problem

A member chose ids that had to rise over the whole life of its session. Without saved state only a clock could supply them, and each partition knew
only its own highest id. Four bugs had no fix under that rule: [a clock step](bugs/clock_step_repeats_request_id.md), [an unjournaled id](bugs/reused_refused_id_is_anomaly.md),
[the last id](bugs/session_runs_out_of_request_ids.md) and [another partition](bugs/request_id_repeats_across_partitions.md).

## Decision

A login gets a random first id, and the gateway compares an id only with the connection's previous one. The login token
voids the requests of earlier connections. FIX connections keep the ids that the gateway derives from their messages.

The leader's queue took the highest id of a *session* as its latest order, so a cancel could have waited behind an earlier login's order and
overtaken its own. Its keys now have the login token.

## Options

These were reasoned, and only the chosen ones were built.

| First id | Result |
|---|---|
| 1 | An order that is resent blindly executes twice, and replayed reports match new requests |
| From the login epoch | A clock again. Two processes can also use one epoch at different partitions |
| Random below 2^53 | Safe in a double, but a resent order passes 512 times as often |
| **Random in 2^53 to 2^62** | Above every id of earlier releases' libraries and of FIX, so an old replayed report matches nothing. JSON needs strings |

| Bound | A resent order passes | A connection has |
|---|---|---|
| A range of 2^32 | 2^−30 | 72 minutes at a million requests per second, and then needs a forced move |
| A range of 2^40 | 2^−22 | 13 days |
| **A step of 2^24** | 2^−38 | 2^62 consecutive ids |

The Rust library returns an id from `send`, also for a request that it holds during a reconnect. The first plan was a handle of its own for such
a request. But a program that stores that value and then crashes looks for it in the next replay, finds the report under another id, and
concludes that the order had no effect. A drop copy would not match either, and an event that announces the real id would break every exhaustive
`match` on `SessionEvent`. So `Login.next_request_id` lets a running process continue the ids that it was issued. The library needs no
translation, and its ids stay consecutive. Values below 2^53 are refused, which catches a constant 1 and a clock.

The Python library returns only outcomes, so it assigns an id when it sends, and asks for new ids at every login. So does the fault check.

## A stated id that was used

At first a login's `next_request_id` was believed, and [a request could execute twice](bugs/stated_request_id_executes_twice.md). A resent
request goes to the partition of its original, so each ledger can decide alone.

| The ledger keeps | Result |
|---|---|
| The session's highest id | Half of all random first ids are below it |
| The highest id since the last issued one | Misses a client that returns after another has used the session |
| The last few ranges, and refuses a stated id in none of them | Bounded, but a partition that missed the first attach refuses a correct client. The attach needs the id, and the libraries a way to change ids |
| Ids that start with the time | A clock again, and too few random bits |
| The highest id in each block of 2^28, while its reports are retained | Built first. [An older id executed again](bugs/expired_request_id_executes_twice.md) |
| The same, and refuses a stated id in an unknown block once the session has lost one | Refuses a correct client at its first request to a partition after a reconnect |
| The same, with the day in the id and a lowest day for each session | Bounded, but 18 random bits are left to tell the blocks of one day apart |
| **The highest id in each block of 2^28, permanently** | Exact, with no change of the protocol. Each login that trades in the partition takes about 14 bytes in a snapshot and 45 in memory, which retention does not free |

A first id falls into a given old block with a chance of 2^−34, and some requests are then `Invalid`. Smaller blocks would let a client that skips
ids create one for each request. The order path compares with the session's record only. The first request of a connection, and one that a cancel has overtaken, take one lookup.
