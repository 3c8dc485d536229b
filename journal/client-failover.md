# Client timeouts, expiries and request ids

## Problem

A client must leave a paused gateway within about 200 ms, but a process with 15,000 sessions is itself descheduled at times, and each needless move voids requests and adds logins. The options below were compared by counterexample, and each counterexample is now a test.

## Response timeout

- A deadline of send time plus 200 ms expires after a client stall, before the client has read the answers.
- Restarting it when the timer fires late misses a stall that ends just at the deadline, with the request still unwritten.
- Kept: four steps of 50 ms, each measured from when the previous one was observed. Any stall uses one step.

The steps restart when the oldest unanswered request changes, so a gateway that is working through a backlog keeps its sessions. `Pending` counts as a response, which would leave a gateway that pauses afterwards unnoticed until the 10 s heartbeat, so the session sends heartbeats while any outcome is awaited.

Each session walks the gateway list with its own stride. With a stride of 1, all the sessions of a failed gateway would land on its neighbour.

## Expiry

The midpoint estimate of the clock offset is too low when the login reply is slow, and then every order expires on arrival until the next sample. The session keeps an interval instead: it stamps with the upper bound, and the lower bound gives the latest local time of the expiry.

## Request ids without saved state

Waiting for every partition's `highest_request_id` would let one unavailable partition block the session. Ids start at the Unix time in microseconds, which JSON readers still hold exactly, and rise with each `ReplayComplete`. An id can then collide with an earlier client's, so a report that precedes `ReplayComplete` never resolves a request of the current connection.

## Replies to replaced subscriptions

The first subscriber matched replies by message number alone. Reading the feed server showed a hole: `SubscribeRejected` has no number, so the rejection of an earlier `Subscribe` could move a channel whose snapshot was under way, and on returning the channel could take the rest of that snapshot for a whole one. Each connection now counts its unanswered `Subscribe`s per channel, and only the reply to the latest counts.

## Measurements

On a shared AMD EPYC host, with 64 partitions:

| Case | Result |
|---|---|
| Send, drain and handle the report, 48 sessions (includes encoding the report) | 122 to 159 ns, no allocation |
| The same over 15,000 sessions in random order | 568 to 884 ns |
| Heap per logged-in session, with the poller | 1.75 KB |
| 60,000 connections to one loopback port from 4 processes, with 28,232 ephemeral ports | all logged in within 1.4 s |

The last needs several source addresses with `IP_BIND_ADDRESS_NO_PORT`.

## Planted faults

Nine faults were planted in the session and subscriber. The first tests missed three: a missing drift allowance (random delays of up to 50 ms hid it), and two in the handling of replies to a replaced subscription. The tests were strengthened and now catch all nine.

## Moving thousands of sessions

Idle sessions used to wait a random part of 0.1 ms per session of their process. That suits the loss of a zone, but after one gateway
fails or drains, a sixteenth of the sessions waited just as long: 770 requests were due while disconnected after a kill, and 520 after a drain.
It was also an option that a firm had to know about.

The poller now starts one idle login per 250 µs, so the wait follows the number of sessions that really move. A gateway that drains or stops
moves 32 sessions every 2 ms, and serves the rest meanwhile. An isolated one still moves all at once, because nobody can trade there.

Not built: telling a process's idle sessions that another session has timed out on their gateway. Each of them finds a paused gateway only
with its next request or heartbeat, and loses that request. On paper it would save two fifths of the refusals after a zone pauses.

At first the pacing made a kill worse: 830 to 990 requests were due while disconnected. The benchmark gave each generator every eighth session and each
gateway every sixteenth, so one poller held all of a gateway's sessions. With them spread over all generators it is 76 to 95, and 35 for a drain. The
old spread was not timed with that assignment; it does not depend on it.

### A pace that follows the queue

A fixed 2,000 idle logins per second was too fast for a small move and too slow for a large one. After a leader's pause in the opening second, eight pollers each moved about 470 sessions within 240 ms, at about 110 µs of the venue's
time for each, on shards that were over 90% busy. After a complete outage, 15,000 sessions needed 7.5 s. The interval now follows the queue's peak length: 2 ms up to 250 sessions, 0.5 s in all up to 1,000, 0.5 ms up to 6,000, and 3 s in all beyond.
With the shortest grace period, cancel on disconnect allows 2 s after a pause, of which the detection can take 1.2 s.

Pacing by the duration of the last login was rejected by reasoning: a distant member would return 100 sessions per second.

## Unexplained at the time

A drain refuses 1,600 to 2,300 requests in its one second, mostly as expired and 45 to 76 as unavailable. The second in which a node starts refuses 460
to 1,070. A rolling restart adds up to 1.9%, and its later steps cost more than its early ones. None of these has been profiled. Suspects: closing
thousands of sockets on a node that still leads; the moved sessions attaching everywhere; a starting node's unpaced disk reads and writes; and
sessions piling up on the nodes that restarted first, because nothing moves them back.
[planned-operations.md](planned-operations.md) has the causes.
