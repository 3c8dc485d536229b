"""Quotes both sides of a product's instruments around their last trades, within inventory limits.

LOTUS_SECRET=... python market_maker.py AAPL 187.50 [SYMBOL PRICE]... --session 1 \\
    --order-addresses HOST:PORT,HOST:PORT --feed-addresses HOST:PORT,HOST:PORT

`@FILE` stands for the lines of that file, one argument each.
"""

import argparse
import asyncio
import os
import signal
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass

from lotus_exchange import (
    ConnectionOptions,
    Credentials,
    Disconnected,
    FeedSubscriber,
    LoggedIn,
    LotusError,
    MassQuoteEntry,
    Outcome,
    Session,
    Side,
    Snapshot,
    format_price,
    get_partition,
    parse_price,
)
from lotus_exchange.messages import (
    Executed,
    FeedExecuted,
    FeedUncrossed,
    Invalid,
    MassCanceled,
    MassQuoteApplied,
    QuoteProtectionState,
    Rejected,
    RejectReason,
    ReplayComplete,
    ReportsExpired,
    SnapshotInstrument,
    TradeBroken,
)

QUOTE_INTERVAL = 0.05
SNAPSHOT_INTERVAL = 1
HALF_SPREAD_TICKS = 5
QUOTE_LOTS = 100
MAX_INVENTORY_LOTS = 500
PROTECTION_WINDOW_MS = 1000
PROTECTION_FILL_COUNT = 10
PROTECTION_PAUSE = 2
STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
SIZE_REJECT_REASONS = (RejectReason.INVALID_PRICE, RejectReason.INVALID_QUANTITY)


@dataclass
class Series:
    """One quoted instrument."""

    fair_price: int
    instrument: SnapshotInstrument | None = None
    inventory: int = 0
    last_entry: MassQuoteEntry | None = None
    """The last entry that the venue has applied. Its quotes may still rest."""

    def create_entry(self) -> MassQuoteEntry:
        """Returns the quotes. Each full quote of inventory lowers both sides by a tick."""
        assert self.instrument is not None
        tick_size, lot_size = self.instrument.tick_size, self.instrument.lot_size
        quantity, limit = QUOTE_LOTS * lot_size, MAX_INVENTORY_LOTS * lot_size
        middle_ticks = self.fair_price // tick_size - round(self.inventory / quantity)
        last = self.last_entry
        last_bid, last_offer = (last.bid_quantity, last.offer_quantity) if last else (0, 0)
        return MassQuoteEntry(
            symbol=self.instrument.symbol,
            bid_price=max(middle_ticks - HALF_SPREAD_TICKS, 1) * tick_size,
            bid_quantity=select_quantity(limit - self.inventory, last_bid, lot_size),
            offer_price=max(middle_ticks + HALF_SPREAD_TICKS, 2) * tick_size,
            offer_quantity=select_quantity(limit + self.inventory, last_offer, lot_size),
        )


def select_quantity(allowance: int, resting_quantity: int, lot_size: int) -> int:
    """Returns the size of a side that may trade `allowance` more.

    The old quote can trade until the new one replaces it, so the allowance must cover both.
    """
    quantity = min(allowance - resting_quantity, allowance // 2)
    return max(0, min(quantity // lot_size, QUOTE_LOTS)) * lot_size


async def repeat_request(
    send_request: Callable[[], Awaitable[list[Outcome]]], success_class: type
) -> None:
    """Repeats a request until every partition has applied it. A rejection is permanent."""
    while failures := [it for it in await send_request() if not isinstance(it, success_class)]:
        for failure in failures:
            if isinstance(failure, Invalid | Rejected):
                raise LotusError(f"no {success_class.__name__}: {failure.reason.name}")
        await asyncio.sleep(QUOTE_INTERVAL)


def catch_first_signal() -> asyncio.Event:
    """Returns an event that the next SIGINT or SIGTERM sets. A further one ends the process."""
    loop, event = asyncio.get_running_loop(), asyncio.Event()

    def handle_signal() -> None:
        event.set()
        for signal_number in STOP_SIGNALS:
            loop.remove_signal_handler(signal_number)

    for signal_number in STOP_SIGNALS:
        loop.add_signal_handler(signal_number, handle_signal)
    return event


class MarketMaker:
    """Sends all of its quotes in each round, which repeats whatever had no effect."""

    def __init__(self, session: Session, fair_prices: dict[str, int]) -> None:
        self.session = session
        self.series = {symbol: Series(price) for symbol, price in fair_prices.items()}
        self.replay_complete = asyncio.Event()
        self.sizes_outdated = asyncio.Event()
        self.reset_time: float | None = None

    async def receive_instruments(self, feed: FeedSubscriber) -> None:
        """Reads the snapshots with which `feed` starts."""
        missing_symbols = set(self.series)
        while missing_symbols:
            if isinstance(event := await feed.receive_event(), Snapshot):
                self.series[event.instrument.symbol].instrument = event.instrument
                missing_symbols.discard(event.instrument.symbol)

    async def follow_sizes(self, options: ConnectionOptions) -> None:
        """Reads the tick and lot sizes again after a rejection. The feed announces no change."""
        while await self.sizes_outdated.wait():
            async with FeedSubscriber(options, self.series) as feed:
                await self.receive_instruments(feed)
            await asyncio.sleep(SNAPSHOT_INTERVAL)
            self.sizes_outdated.clear()

    async def follow_trades(self, feed: FeedSubscriber) -> None:
        """Takes the price of each trade as the fair price."""
        async for event in feed:
            if isinstance(event, FeedExecuted | FeedUncrossed):
                self.series[event.symbol].fair_price = event.price

    async def follow_reports(self, expired_inventories: list[int] | None) -> None:
        """Tracks the inventories. The replay at login restores earlier fills."""
        partitions: dict[str, int] = {}
        replayed_partitions: set[int] = set()
        async for event in self.session:
            match event:
                case LoggedIn(partition_count=count):
                    partitions = {symbol: get_partition(symbol, count) for symbol in self.series}
                    print(event, file=sys.stderr)
                case Disconnected() | QuoteProtectionState(request_id=None):
                    print(event, file=sys.stderr)
                case ReplayComplete():
                    replayed_partitions.add(event.partition)
                    if replayed_partitions.issuperset(partitions.values()):
                        self.replay_complete.set()
                case ReportsExpired() if event.partition in partitions.values():
                    if expired_inventories is None or event.partition in replayed_partitions:
                        raise LotusError(
                            f"the reports up to {event.last_report_number} have expired; "
                            "pass the inventory after them as --expired-inventory"
                        )
                    for symbol, inventory in zip(self.series, expired_inventories, strict=True):
                        if partitions[symbol] == event.partition:
                            self.series[symbol].inventory = inventory
                case Executed() if series := self.series.get(event.symbol):
                    series.inventory += event.quantity * (1 if event.side is Side.BUY else -1)
                    fill = f"{event.side.name} {event.quantity} at {format_price(event.price)}"
                    print(f"{event.symbol}: {fill}, inventory {series.inventory}", flush=True)
                case TradeBroken() if series := self.series.get(event.symbol):
                    series.inventory -= event.quantity * (1 if event.side is Side.BUY else -1)

    async def quote_until_signal(self) -> None:
        """Quotes until SIGINT or SIGTERM, starting and ending without quotes."""
        await repeat_request(self.session.cancel_quotes, MassCanceled)
        await repeat_request(self.set_limits, QuoteProtectionState)
        await self.replay_complete.wait()
        stop = catch_first_signal()
        while not stop.is_set():
            await asyncio.sleep(QUOTE_INTERVAL)
            entries = [series.create_entry() for series in self.series.values()]
            results = await self.session.send_quotes(entries)
            applied = (it for it in results if isinstance(it.outcome, MassQuoteApplied))
            for entry in (entry for result in applied for entry in result.entries):
                self.series[entry.symbol].last_entry = entry
            rejections = {it.reason: it.symbol for result in results for it in result.rejections}
            if symbol := rejections.get(RejectReason.NOT_PERMITTED):
                raise LotusError(f"the login may not quote {symbol}")
            if any(reason in rejections for reason in SIZE_REJECT_REASONS):
                self.sizes_outdated.set()
            if symbol := rejections.get(RejectReason.QUOTE_PROTECTION):
                await self.reset_after_pause(symbol)
        await repeat_request(self.session.cancel_quotes, MassCanceled)

    async def set_limits(self) -> list[Outcome]:
        """Makes the venue withdraw a product's quotes when a sweep fills many of them."""
        return await self.session.set_quote_limits(
            window_ms=PROTECTION_WINDOW_MS, max_fill_count=PROTECTION_FILL_COUNT
        )

    async def reset_after_pause(self, symbol: str) -> None:
        """Lets the fair prices follow a sweep before it quotes the product of `symbol` again."""
        self.reset_time = self.reset_time or time.monotonic() + PROTECTION_PAUSE
        if time.monotonic() >= self.reset_time:
            state, self.reset_time = await self.session.reset_quote_protection(symbol), None
            if isinstance(state, QuoteProtectionState):
                await self.session.reset_quote_protection(symbol, state.trigger_id)


def parse_arguments() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(
        description="Quotes instruments. Set LOTUS_SECRET.", fromfile_prefix_chars="@"
    )
    parser.add_argument(
        "pairs", nargs="+", metavar="SYMBOL PRICE", help="each fair price until the first trade"
    )
    parser.add_argument("--session", type=int, required=True)
    parser.add_argument("--order-addresses", metavar="HOST:PORT,...", required=True)
    parser.add_argument("--feed-addresses", metavar="HOST:PORT,...", required=True)
    parser.add_argument("--ca-file", help="use TLS and trust the authorities in this PEM file")
    parser.add_argument("--private-network", action="store_true", help="use no TLS beyond loopback")
    parser.add_argument(
        "--expired-inventory",
        type=int,
        action="append",
        metavar="QUANTITY",
        help="once for each symbol: the net quantity bought in the reports that have expired",
    )
    arguments = parser.parse_args()
    if len(arguments.pairs) % 2 == 1:
        parser.error("each symbol needs a price")
    if len(arguments.expired_inventory or arguments.pairs[::2]) != len(set(arguments.pairs[::2])):
        parser.error("each symbol, and any --expired-inventory for it, must appear once")
    return arguments


async def run_market_maker(arguments: argparse.Namespace) -> None:
    """Quotes until SIGINT or SIGTERM."""
    credentials = Credentials(arguments.session, os.environ.get("LOTUS_SECRET", ""))
    order_options, feed_options = (
        ConnectionOptions(
            text.split(","), credentials, arguments.ca_file, arguments.private_network
        )
        for text in (arguments.order_addresses, arguments.feed_addresses)
    )
    symbols, prices = arguments.pairs[::2], map(parse_price, arguments.pairs[1::2])
    fair_prices = dict(zip(symbols, prices, strict=True))
    async with FeedSubscriber(feed_options, symbols) as feed, Session(order_options) as session:
        maker = MarketMaker(session, fair_prices)
        await maker.receive_instruments(feed)
        reports = maker.follow_reports(arguments.expired_inventory)
        sizes = maker.follow_sizes(feed_options)
        coroutines = (maker.follow_trades(feed), reports, sizes, maker.quote_until_signal())
        tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
        finished_tasks, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*finished_tasks)


if __name__ == "__main__":
    try:
        with suppress(KeyboardInterrupt):
            asyncio.run(run_market_maker(parse_arguments()))
    except (LotusError, OSError, ValueError) as error:
        sys.exit(f"error: {error}")
