"""Python's `send_quotes` lets its own requests expire, so an idle venue refuses most of an option
chain on every call.

Promise: docs/members/quotes.md and docs/members/clients.md: `send_quotes` sets a session's quotes,
in parts of 256 entries, and "the default timeouts suit a data center".
Trigger: one call with a chain of 3,200 series at the default order_deadline of 5 ms; 800 series are
enough. The first one or two parts are applied, and the others get `Refused` with
`DEADLINE_EXPIRED`. It is always the same series that keep their stale quotes, or never get one.
python/examples/market_maker.py ignores those outcomes, so it reports nothing.
Cause: python/src/lotus_exchange/failover.py, `FailoverSession._submit_batch` gives all parts one
expiry of 10 ms and only then encodes them, at about 4 ms each. session.py, `Session.send_quotes`
has already encoded them once to validate them, and discards those bytes.
"""

import asyncio
import collections

from support.venue import main

from lotus_exchange import MassQuoteEntry, Session
from lotus_exchange.messages import MassQuoteApplied

CHAIN = [f"AAPL  2701{day:02}C{strike:05}000" for day in range(1, 9) for strike in range(1, 401)]
ROUND_COUNT = 20


async def quote_chain(venue, call_length):
    entries = [
        MassQuoteEntry(
            symbol=symbol, bid_price=10000, bid_quantity=10, offer_price=20000, offer_quantity=10
        )
        for symbol in CHAIN
    ]
    quoted, refusals = set(), collections.Counter()
    async with Session(venue.create_options(1)) as session:
        await asyncio.sleep(1)
        for _ in range(ROUND_COUNT):
            for start in range(0, len(entries), call_length):
                for result in await session.send_quotes(entries[start : start + call_length]):
                    if isinstance(result.outcome, MassQuoteApplied):
                        quoted.update(entry.symbol for entry in result.entries)
                    else:
                        refusals[str(getattr(result.outcome, "reason", "voided"))] += 1
            await asyncio.sleep(0.2)
    return len(quoted), dict(refusals)


def reproduce(venue, is_control):
    venue.start(CHAIN, "--set", "order_deadline=5ms")
    count, refusals = asyncio.run(quote_chain(venue, 64 if is_control else len(CHAIN)))
    expected = f"{len(CHAIN)} series quoted at least once in {ROUND_COUNT} rounds"
    return count == len(CHAIN), expected, f"{count}, with the refusals {refusals}"


main(reproduce)
