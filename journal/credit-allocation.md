# Who gets unused credit

## Problem

The [escrow](venue-wide-credit.md) keeps the limit whatever the allocator does, but four bugs showed that its policy was wrong. It polled for credit that did not
exist, and it kept credit for 2 s or 60 s whether or not an order could still use it.

## Policy

| Term | Meaning | Ends |
|---|---|---|
| Need | the exposure of a scope's last refused order, or of all rejected sides of a mass quote | once it is covered: at the next accepted order, or at a peer's second request |
| Round | one request to every peer, after a refusal | when every answer's gift is applied, or after 200 ms |
| Refill | a request of a partition with under a quarter of an equal share | at once |

An uncovered need keeps credit only during its round, and only from refills and from partitions with higher numbers. A refill is repeated only if the exposure has grown and the last one brought a gift, or if the unused share has halved.
The messages are those of 0.4.0, so both policies work in one cluster.

## Options

These were compared by reasoning.

| Option | Judgment |
|---|---|
| Exponential back-off of the refills | An idle venue still sends, and the delay hides freed credit |
| Refill whenever the exposure has grown | Silent when idle, but firms that trade near their limits cause the same 2 million messages per second |
| Every second request ends a covered need | An order that can never be covered, and is retried faster, takes the credit of every other. So a request must be one that the need's share would cover |
| Only such requests end it | Two abandoned needs of 40% each would block an order of 90% for good. So any request that lacks the share ends it after 1 s |
| A round without a timeout | A lost message, or a peer that is down, leaves it open, and the lowest partition keeps everything. A peer that has missed a round is not awaited until it sends again |

A partition whose exposure exceeds its part of a lowered limit asks every 200 ms under all rules versions, because nothing else keeps a peer that has logged no lower limit from using the difference.
Repeating the request only after a peer's `LimitCheck` kept such a venue silent, but [was wrong](bugs/missed_raise_lets_trades_exceed_credit.md). The scan's message budget bounds the cost.
