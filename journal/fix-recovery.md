# FIX sessions on gateways that keep nothing

## Problem

A FIX engine expects the venue to remember two sequence numbers, the messages that it sent, and the text id of
every order. The native client remembers its own report number for each partition; a FIX client cannot. After a
gateway failure the next gateway must lose no fill, enter no order twice, answer every request, and not replay
the day.

## Sequence numbers and report positions

Only the last option was built. The others were rejected by reasoning.

1. **Journal every outbound message before sending it.** Exact, with no duplicates. It adds a second commit to
   every acknowledgement, whose median is 1.4 to 2.0 ms, under a 5 ms deadline.
2. **Derive the numbers from the logs.** The order in which a gateway merges 64 partitions is in no log. A
   deterministic merge would make every report wait for the slowest partition.
3. **Derive them from the clock, and replay the day.** QuickFIX keeps numbers in 31 bits, and safety would
   depend on clocks.
4. **Checkpoint what was written to the socket.** Bytes in a dead gateway's buffers were never received. The
   member's `ResendRequest` would reveal that, but a member that resets its numbers at logon sends none.
5. **Reserve numbers in blocks, and checkpoint what the member has confirmed.** The `Heartbeat` that answers a
   `TestRequest` proves that everything before it was processed. Later reports are repeated with 97=Y.

A position pairs report numbers with an inbound number. It is noted at one instant, and its `TestRequest` is
sent only when every earlier request has been answered. So a request below that number needs nothing more, and
any report of a later request is in the replay. The checkpoint needs no list of requests in flight.

A resent request is never executed: it would be late anyway. The difficulty is to refuse it truthfully, which
must wait until its partition has attached the new connection and replayed. The price of not journaling
refusals is that one can be sent twice.

The checkpoint is a Paxos register in three partitions, with the login epoch as its ballot. With one home
partition, its failure would lock out 1/64 of the sessions. The epoch is the `SendingTime` of the `Logon`,
because only the client can order its connections ([login epochs](login-epochs.md)).

Confirming each of 60,000 sessions every second would journal up to 180,000 commands per second, more than the
orders. A gateway therefore starts at most 100 timed confirmations per second. A quiet venue repeats one
second of reports, and a gateway with 3,750 active sessions 38 s, or 4,096 messages of a busy session.

## When a resent request is refused

Four fixes inferred from the member's numbers and clocks which engine had sent a request, and each missed a case. Release
0.3.0 described the reports instead, and refused a request that exceeded *either* of two bounds, in order to refuse every lost
request. A copy under a new number exceeds one, so it needed four pairs of bounds, a second time bound and the ids of the last 16
orders. It still refused a filled order at the 17th, and had eight exceptions to its promise. The present rule needs *both*.

**Invariant.** A checkpoint's time bound is at least the `SendingTime` of every request that has a report within its
confirmed report numbers. A resent request is refused only if its 122 exceeds that bound, its partition has replayed without
skipping a report, and no replayed report has its ids.

**Proof.** The bound never falls. The report numbers rise only at a confirmation, which adds the connection's own bound as it
was when those numbers were noted. Both are stored in one write. The connection's numbers advance in two ways:

1. It sends a report. The request id is at least its `SendingTime` in microseconds, because the executing connection chose it so.
2. It skips reports that have expired or are void. Their requests have arrived, and were accepted only with a
   `SendingTime` within 2 minutes of a gateway's clock. The bound rises to 4 minutes from now. From rules version 5, an expiry has the
   session's highest request id in the partition, and the bound rises to that instead.

So an executed request above the bound has its report in the replay, and no earlier connection can add one later.

**Assumptions.** A resend has the original's time. For reports that are skipped without that id, gateways' clocks must differ by under 2 minutes. The number bound is a second
defence, against an engine that keeps 34 and sends a wrong 122. A restart clears it, and a report from before the restart does not
raise it: that would withhold every refusal until the new numbers had passed the old ones. Formats 1 and 2 kept no bound and chose
lower ids, so reading their checkpoint sets it to 4 minutes from now. A checkpoint of format 3 yields the maximum of its bounds.

## What a dropped copy is told

Every other copy gets 380=0 with the partition's last report number: the original had no effect unless a report up to that one
says so. That is true whatever the engine did, so a conservative bound costs the member nothing. Three things were missing from the first design:

- **The original can be in flight on the same connection**, for a copy with 97=Y or a new number. Its report would follow the cited
  number, so the answer also waits for the connection's earlier requests.
- **A member cannot count its reports.** Some have no FIX message, such as the parts of a mass cancel. The answer therefore
  follows the cited reports in the sequence, also after a rewind, which repeats other responses first.
- **A skipped range outlives its connection.** The member can confirm the `News` and resend later, so the checkpoint stores the
  ranges. A later restart of the numbers drops them, and an older request is then told that any report may be skipped.

Storing the id of every confirmed request would allow a refusal in all these cases, but has no bound.

## Repeated status reports and summaries

Status reports had 17=0, as the FIX specification suggests, so members applied every copy. They now have their report id, which
removed the restatements after a status or a list. A restatement has a new id too; with 17=0 its own duplicate needed another one.
Message 9 has no `ExecID` and keeps its restatement. Rewriting 39 in its duplicate would have been simpler, but a duplicate would
then differ from its original.

A rewind rebuilt summaries from the partitions' outcomes, which cannot work for a part that was refused. It now says `NotRepeated`.

## Text order ids

- **A table in the gateway** is lost with it, and rebuilding it needs the entry of every live order.
- **Text in the book** would double an order's size for native members too.
- **A side table in the ledger**, which was chosen. Books see a number or a hash. Requests and reports carry an
  optional boxed label, which costs the native path one word and one byte each.

The boxes are the FIX path's only allocations per message; the codec and the session layer have none. A profile
of 192,000 requests from 9,600 sessions on three nodes, taken once on a busy host and including logins, the
load generators and the check, had 65,400 samples over FIX and 51,500 natively. The allocator's share of the
difference was about 400, the trees' 1,200, and heap growth 3,000. The largest node had 285 MB against 204 MB.

`ironfix-tagvalue` does the tag-value encoding. It does not allocate for up to 32 fields and handles data fields,
but it cannot tell a truncated message from a garbled one, so the framing is ours.

## What was wrong at first

- The stock dictionary lacks 851=4, for auctions, and declares tag 532 as a character while listing the value 99.
  Neither is sent.
- The replay started before the first block of numbers was reserved, so a report could end the logon.
- A gap inside a resend waited for the one-second timer. In one of 15,000 simulated seeds, a client with a
  shorter timeout reconnected forever. The venue now asks again at once.
- A gap fill over an overwritten refusal would have left its request unanswered. Refusals now have their own
  list, and losing an unconfirmed one ends the connection.
- The store of sent messages was one 16 MiB allocation, whose pages the [heap](../crates/lotus-driver/src/heap.rs) does not populate in
  advance. It is now allocated in small blocks.
