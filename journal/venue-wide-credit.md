# A credit limit across partitions

## Problem

`max_traded_notional` counted only trades, and in each partition separately. With a limit of 1 million, one firm traded 32 million across
the partitions, and another 1 billion through resting orders. An order has 5 ms and one commit, so it cannot ask another partition.

## Options

These were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| A fixed part for each partition | Safe and simple, but a firm that trades one instrument gets a twelfth of its limit |
| Grants in currency units, recorded in the control group | Every change of a limit needs a round of transfers, and a firm has no credit before its first record. A restore and a forced recovery of the control group each lose records, so both need a protocol of their own. Transfers stop while that group has no quorum |
| **Shares of the limit, transferred between leaders** | Chosen |

A share is a fraction, so a limit can change, or come from the operator, the firm or a risk group, without any transfer. The whole is 10^18, and a grant is rounded
up by 1/2048 of a price unit. With plain rounding down, a firm could not use the last 0.0001 of a limit such as 3 million.

The donor's log is the only record of a gift. Totals for each pair make a repeated message harmless, and a reminder replaces a lost one. Nothing is reclaimed by a timeout.

## Traps

- **A forced recovery forgets a gift.** The new generation has no unused credit until it has merged every peer's totals. Each peer logs that generation before it answers, or a late message
  of the lost history could still arrive. If both ends of a gift lose it and the receiver had passed it on, the receiver's share is negative until it has collected the difference, and [no new generation uses its own](bugs/restore_lets_trades_exceed_credit.md) until then.
- **Partitions end their day at different times.** Credit that the end of a day frees could be used again on that day elsewhere, so a receiver ignores gifts from a later day.
- **Two partitions that both lack credit** would take it from each other for ever. The one with the lower number keeps its reservation.
- **A rejection must be certain.** Another partition's live orders can be canceled at any time, so only its trades, which grow all day, turn a refusal into a rejection.
- **A sale has no price bound.** Counted at its limit price, a thousand sales at 0.01 in an auction would use no credit. Each order therefore keeps the value of its entry, in a table that exists only for
  firms with a credit limit. The books and their events are unchanged. An order that can trade above that value is [checked again first](bugs/trades_exceed_credit_limit.md).
- **Toggling a limit** would forget trades and repeat the scan of the books, so a firm stays tracked.
- **A reservation must outlast the retry.** At first `retry_after_us` followed `order_deadline`. With a deadline of 1 s the reservation had expired by the retry, a partition that was only low on credit had taken
  the gift back, and the order was refused for ever. The hint is now 20 ms, and such partitions get nothing of a [covered need](credit-allocation.md).
