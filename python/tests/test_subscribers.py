"""Subscribers of the feed port, mostly against a mock node with one partition."""

import asyncio
import ipaddress
from dataclasses import replace

import pytest
from test_moves import MockGateway
from test_package import create_report
from test_positions import start_gateway

from lotus_exchange import (
    DropCopySubscriber,
    FeedSubscriber,
    MassQuoteEntry,
    Session,
    messages,
    symbols,
)

NAME = "AAPL  270115C00150000"
KEY_TEXT = f"#{symbols.encode_symbol(NAME).hex()}"


class MockFeed(MockGateway):
    """Sends `payload` to each subscription."""

    def __init__(self, payload):
        super().__init__()
        self.payload = payload

    def list_answers(self, message, writer):
        match message:
            case messages.FeedLogin() | messages.DropCopyLogin():
                host, port = writer.get_extra_info("sockname")
                ip_address = ipaddress.IPv6Address(f"::ffff:{host}").packed
                replica = messages.ChannelInfoEntry(ip_address=ip_address, port=port)
                return [
                    messages.FeedLoginAccepted(heartbeat_interval_ms=10_000, partition_count=1),
                    messages.ChannelInfo(partition=0, addresses=(replica,)),
                ]
            case messages.Subscribe():
                return [messages.Subscribed(next_number=1, partition=0), *self.payload]
            case messages.NameRequest():
                heartbeat = messages.Heartbeat(client_time=0, gateway_time=0)
                return [heartbeat, messages.InstrumentName(symbol=message.symbol, name="")]
        return super().list_answers(message, writer)


def create_copy(number, symbol="A"):
    report = replace(create_report(number, 1), symbol=symbol)
    return [messages.DropCopy(number=number, session=1), report]


async def test_delivers_a_copy_although_a_heartbeat_precedes_its_name():
    async with (
        start_gateway(MockFeed(create_copy(1, "#8001020304050607"))) as options,
        DropCopySubscriber(options) as subscriber,
    ):
        assert (await asyncio.wait_for(subscriber.receive_event(), 10)).number == 1


async def test_saves_the_end_of_skipped_reports_after_the_earlier_copies():
    skips = [messages.DropCopySkipped(number=n, count=10, partition=0) for n in (1, 12)]
    feed = MockFeed([skips[0], *create_copy(11), skips[1]])
    async with start_gateway(feed) as options, DropCopySubscriber(options) as subscriber:
        while subscriber._channels[0].next_number != 22:
            await asyncio.sleep(0.01)
        assert subscriber.get_last_numbers() == {0: 10}

        await subscriber.receive_event()

        assert subscriber.get_last_numbers() == {0: 21}


@pytest.mark.parametrize("symbol", [NAME, KEY_TEXT])
async def test_follows_an_instrument_by_its_name_or_its_key(symbol):
    phase = messages.TradingPhase.CONTINUOUS
    message = messages.FeedPhaseChanged(number=1, timestamp=0, symbol=NAME, sequence=1, phase=phase)
    async with (
        start_gateway(MockFeed([message])) as options,
        FeedSubscriber(options, [symbol], is_from_start=True) as subscriber,
    ):
        assert await asyncio.wait_for(subscriber.receive_event(), 10) == message


async def test_copies_the_rejected_quote_of_any_eight_bytes(venue):
    texts = ["*65535", "*65536", "*99999", "*9999998", "*01", "*A", "*", "#", "A\0B", "A\xff"]
    texts += ["#c001020304050607", "#ffffffffffffffff", "#8001020304050607"]
    sides = {"bid_price": 1, "bid_quantity": 1, "offer_price": 2, "offer_quantity": 1}
    async with (
        Session(venue.create_options(1)) as session,
        DropCopySubscriber(venue.create_options(1, "feed")) as subscriber,
    ):
        results = await session.send_quotes(MassQuoteEntry(symbol=it, **sides) for it in texts)

        assert {type(it.outcome) for it in results} == {messages.MassQuoteApplied}
        missing_symbols = set(texts)
        while missing_symbols:
            copy = await asyncio.wait_for(subscriber.receive_event(), 20)
            missing_symbols.discard(copy.report.symbol)
