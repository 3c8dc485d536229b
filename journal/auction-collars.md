# Protections in auctions

## Problem

A review of release 0.1.0 found that the price controls and limits assumed continuous trading at ordinary prices.

| Input | Result |
|---|---|
| Close at 100.00; in pre-open, buy 3,000 at 100.00 and sell 3,001 at 0.01 | uncross at 0.01; correct bids are then out of band |
| Sell 1,000,000 at 0.01 in an auction, with a limit of 20 million | 187.5 million traded |
| Tick 0.01, last price 0.04 | 20% is less than a tick, so no other price is in the band |
| Reduce an order at `max_traded_notional` | rejected |
| `admin phase closed`, or `end-day`, before the scheduled close | the closing auction opens again; an empty day follows |

The rejected options below were not built. Each fails on the counterexample beside it.

## The collar

| Option | Why not |
|---|---|
| Apply the price band to orders that queue | Auctions have no market orders, so an aggressive limit is the documented way to trade at any price |
| Uncross at the collar's edge | The book stays crossed, which continuous trading cannot start from |
| Extend a fixed number of times, then uncross | The error still trades at 0.01, a few minutes later |
| Widen without a maximum | The same after nine extensions of 10%, or 18 minutes |
| Never widen | Every real gap above 10% needs an operator, in thousands of instruments on a bad morning |

**Chosen:** widen four times, to 50%, and then wait for orders or an operator. A close cannot wait, so after two
extensions it ends without trading. The operator names a price instead of forcing an uncross, because the orders can
change between reading the indicative price and the command.

A volatility auction starts because the price is over 10% away, so a collar of 10% would extend nearly all of them.
Its collar includes the volatility band.

An instrument without a reference price still needs a safe default. Requiring a price would stop every existing
instruments file from opening. Comparing the auction price with the best bid and offer lets one share at 0.01 hold
the open. So half of the traded quantity on each side must have its limit near the price. Two erroneous orders that
agree pass that test; only a reference price stops them.

`lotus admin` repeats a request until it sees the effect. That ruled out two first ideas. A `resume --auction 0` that
shortened extensions would widen the collar with each repetition. A repeated reference price would overwrite the price of
a trade in between, so it is an operator command with an id, like a mass cancel.

## The notional limit

Valuing a queued sale at the reference price catches the usual error on entry. It is no bound: there may be no
reference price, the collar widens, and the operator can move it. Valuing at the widest collar would reject an
ordinary sale of 14 million against a limit of 20. So the uncross values the offers again at its price, 128 per step,
and cancels those above the limit. A cancel can raise the price, so the pass repeats until it cancels nothing. The collar
is checked first, or one erroneous bid would cancel correct offers. The cost: an offer just below the limit misses an
auction that prices slightly higher.

Two more instances came from reading the code. The best bid in an auction can be one share at 200,000, which made
every sale above 100 shares exceed the limit. A market purchase was valued at the best offer, although it can trade at
higher ones.

Self-trade prevention still does not apply in an uncross. It has no incoming order whose mode could decide.

## The early close

The leader could omit the day's remaining phases when it sees a closed market, but an operator's close may be in the
log and not yet applied. So it logs them as `ContinueDay`, which leaves a closed market closed when it is applied. The
calendar, not a stored flag, says which phase is a day's first: a flag that the scheduled end of day clears would keep
the market closed tomorrow if today became a holiday.

## Old logs

The changed rules depend on `TradingRules::is_format_1`, which the old `SetRules` encoding sets. The book and the
reference book already receive the rules, so neither needs to know about file formats otherwise.
