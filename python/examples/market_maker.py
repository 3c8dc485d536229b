"""Quotes both sides of one instrument around its last trade, within an inventory limit.

LOTUS_SECRET=... python market_maker.py AAPL 187.50 --session 1 \\
    --order-addresses HOST:PORT,HOST:PORT --feed-addresses HOST:PORT,HOST:PORT
"""

import argparse
import asyncio
import os
import signal
import sys
from contextlib import suppress
from dataclasses import dataclass

from lotus_exchange import (
    ConnectionOptions,
    Credentials,
    Disconnected,
    FeedSubscriber,
    LoggedIn,
    LotusError,
    Session,
    Side,
    Snapshot,
    format_price,
    get_partition,
    parse_price,
)
from lotus_exchange.messages import (
    Accepted,
    Canceled,
    Executed,
    FeedExecuted,
    FeedUncrossed,
    Invalid,
    MassCanceled,
    Rejected,
    RejectReason,
    Replaced,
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
SIZE_REJECT_REASONS = (RejectReason.INVALID_PRICE, RejectReason.INVALID_QUANTITY)


@dataclass(frozen=True)
class Quote:
    """A live order."""

    order_id: int
    price: int


async def receive_instrument(feed: FeedSubscriber) -> SnapshotInstrument:
    """Returns the instrument of the snapshot with which `feed` starts."""
    snapshot = await feed.receive_event()
    assert isinstance(snapshot, Snapshot)
    return snapshot.instrument


class MarketMaker:
    """Takes its state from reports alone, so it repeats any request that had no effect."""

    def __init__(self, session: Session, instrument: SnapshotInstrument, fair_price: int) -> None:
        self.session, self.instrument, self.fair_price = session, instrument, fair_price
        self.quotes: dict[Side, Quote] = {}
        self.inventory = 0
        self.replay_complete = asyncio.Event()
        self.sizes_outdated = asyncio.Event()

    async def follow_sizes(self, options: ConnectionOptions) -> None:
        """Reads the tick and lot sizes again after a rejection. The feed announces no change."""
        while await self.sizes_outdated.wait():
            async with FeedSubscriber(options, [self.instrument.symbol]) as feed:
                self.instrument = await receive_instrument(feed)
            await asyncio.sleep(SNAPSHOT_INTERVAL)
            self.sizes_outdated.clear()

    async def follow_trades(self, feed: FeedSubscriber) -> None:
        """Takes the price of each trade as the fair price."""
        async for event in feed:
            if isinstance(event, FeedExecuted | FeedUncrossed):
                self.fair_price = event.price

    async def follow_reports(self, expired_inventory: int | None) -> None:
        """Tracks the quotes and the inventory. The replay at login restores earlier fills."""
        partition = None
        async for event in self.session:
            match event:
                case LoggedIn():
                    partition = get_partition(self.instrument.symbol, event.partition_count)
                    print(event, file=sys.stderr)
                case Disconnected() | Rejected():
                    print(event, file=sys.stderr)
                case ReplayComplete() if event.partition == partition:
                    self.replay_complete.set()
                case ReportsExpired() if event.partition == partition:
                    if expired_inventory is None or self.replay_complete.is_set():
                        raise LotusError(
                            f"the reports up to {event.last_report_number} have expired; "
                            "pass the inventory after them as --expired-inventory"
                        )
                    self.inventory = expired_inventory
                case Accepted(symbol=self.instrument.symbol, price=int(price)):
                    self.quotes[event.side] = Quote(event.order_id, price)
                case Replaced(symbol=self.instrument.symbol):
                    self.quotes[event.side] = Quote(event.new_order_id, event.price)
                case Canceled(symbol=self.instrument.symbol):
                    self.quotes.pop(event.side, None)
                case Executed(symbol=self.instrument.symbol):
                    self.inventory += event.quantity if event.side is Side.BUY else -event.quantity
                    if event.open_quantity == 0:
                        self.quotes.pop(event.side, None)
                    fill = f"{event.side.name} {event.quantity} at {format_price(event.price)}"
                    print(f"{fill}, inventory {self.inventory}", flush=True)
                case TradeBroken(symbol=self.instrument.symbol):
                    self.inventory -= event.quantity if event.side is Side.BUY else -event.quantity

    async def quote_until(self, stop: asyncio.Event) -> None:
        """Quotes until `stop` is set, starting and ending without orders."""
        await self.cancel_quotes()
        await self.replay_complete.wait()
        while not stop.is_set():
            await asyncio.sleep(QUOTE_INTERVAL)
            # The side that moves away goes first, so that the two quotes never cross.
            bid = self.quotes.get(Side.BUY)
            is_rising = bid is None or self.compute_price(Side.BUY) > bid.price
            for side in (Side.SELL, Side.BUY) if is_rising else (Side.BUY, Side.SELL):
                await self.update_quote(side)
        await self.cancel_quotes()

    def compute_price(self, side: Side) -> int:
        """Returns the price to quote. Each full quote of inventory lowers both sides by a tick."""
        skew_ticks = round(self.inventory / (QUOTE_LOTS * self.instrument.lot_size))
        offset_ticks = -HALF_SPREAD_TICKS if side is Side.BUY else HALF_SPREAD_TICKS
        tick_size = self.instrument.tick_size
        return max(self.fair_price // tick_size + offset_ticks - skew_ticks, 1) * tick_size

    async def update_quote(self, side: Side) -> None:
        """Enters, moves or cancels the quote of `side`."""
        symbol, lot_size = self.instrument.symbol, self.instrument.lot_size
        quote, price = self.quotes.get(side), self.compute_price(side)
        quantity = QUOTE_LOTS * lot_size
        exposure = quantity + (self.inventory if side is Side.BUY else -self.inventory)
        outcome = None
        if exposure > MAX_INVENTORY_LOTS * lot_size:
            if quote is not None:
                await self.session.cancel_order(symbol, side, quote.order_id)
        elif quote is None:
            outcome = await self.session.enter_order(
                symbol, side, quantity=quantity, price=price, is_post_only=True
            )
        elif quote.price != price:
            outcome = await self.session.replace_order(
                symbol, side, quote.order_id, quantity=quantity, price=price
            )
        if isinstance(outcome, Rejected | Invalid) and outcome.reason in SIZE_REJECT_REASONS:
            self.sizes_outdated.set()

    async def cancel_quotes(self) -> None:
        """Cancels the session's orders in the instrument, repeating a request without effect."""
        while True:
            [outcome] = await self.session.cancel_all_orders(self.instrument.symbol)
            if isinstance(outcome, MassCanceled):
                return
            await asyncio.sleep(QUOTE_INTERVAL)


def parse_arguments() -> argparse.Namespace:
    """Parses the command line."""
    parser = argparse.ArgumentParser(description="Quotes one instrument. Set LOTUS_SECRET.")
    parser.add_argument("symbol")
    parser.add_argument("price", type=parse_price, help="the fair price until the first trade")
    parser.add_argument("--session", type=int, required=True)
    parser.add_argument("--order-addresses", metavar="HOST:PORT,...", required=True)
    parser.add_argument("--feed-addresses", metavar="HOST:PORT,...", required=True)
    parser.add_argument("--ca-file", help="use TLS and trust the authorities in this PEM file")
    parser.add_argument("--private-network", action="store_true", help="use no TLS beyond loopback")
    parser.add_argument(
        "--expired-inventory",
        type=int,
        metavar="QUANTITY",
        help="the net quantity bought in the reports that the venue no longer retains",
    )
    return parser.parse_args()


async def run_market_maker(arguments: argparse.Namespace) -> None:
    """Quotes until SIGINT or SIGTERM."""
    credentials = Credentials(arguments.session, os.environ.get("LOTUS_SECRET", ""))
    order_options, feed_options = (
        ConnectionOptions(
            text.split(","), credentials, arguments.ca_file, arguments.private_network
        )
        for text in (arguments.order_addresses, arguments.feed_addresses)
    )
    async with (
        FeedSubscriber(feed_options, [arguments.symbol]) as feed,
        Session(order_options) as session,
    ):
        instrument = await receive_instrument(feed)
        maker, stop = MarketMaker(session, instrument, arguments.price), asyncio.Event()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, stop.set)
        reports = maker.follow_reports(arguments.expired_inventory)
        sizes = maker.follow_sizes(feed_options)
        coroutines = (maker.follow_trades(feed), reports, sizes, maker.quote_until(stop))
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
