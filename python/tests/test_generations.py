"""The clients across a restore."""

import pytest
from conftest import Venue

from lotus_exchange import (
    DropCopySubscriber,
    FeedSubscriber,
    HistoryLostError,
    Level,
    LoggedOutError,
    Session,
    Side,
    get_partition,
    parse_price,
)
from lotus_exchange.messages import Accepted, FeedAdded

PRICE = parse_price("100")


async def enter_order(venue, quantity, position=None):
    """Returns the order's acknowledgement, and the session's position after it."""
    options = venue.create_options(1)
    async with Session(options, position=position, cancel_on_disconnect=False) as session:
        report = await session.enter_order("AAPL", Side.BUY, quantity=quantity, price=PRICE)
        assert isinstance(report, Accepted)
        while await session.receive_event() != report:
            pass
        return report, session.get_position()


async def test_continues_from_a_surviving_position_and_stops_at_a_lost_one(venue, tmp_path):
    _, surviving_position = await enter_order(venue, 1)
    venue.run_command("backup", "--to", tmp_path / "backup")
    _, lost_position = await enter_order(venue, 10, surviving_position)
    restored = Venue(tmp_path / "restored")
    restored.run_command("restore", "--from", tmp_path / "backup", "--unconfirmed-logins", "keep")

    with restored.run_cluster():
        restored.run_command("admin", "phase", "continuous")
        report, position = await enter_order(restored, 100, surviving_position)
        await enter_order(restored, 1000, position)

        with pytest.raises(LoggedOutError, match="are lost"):
            async with Session(restored.create_options(1), position=lost_position) as session:
                while True:
                    await session.receive_event()
        options, partition = restored.create_options(1, "feed"), get_partition("AAPL", 3)
        with pytest.raises(HistoryLostError):
            async with DropCopySubscriber(options, {partition: 2}) as copies:
                await copies.receive_event()
        async with DropCopySubscriber(options, {partition: 1}) as copies:
            assert (await copies.receive_event()).report == report
        async with FeedSubscriber(options, ["AAPL"], is_from_start=True) as feed:
            async for event in feed:
                if isinstance(event, FeedAdded) and event.quantity == 1000:
                    break
            assert feed.books["AAPL"].list_levels(Side.BUY) == [Level(PRICE, 1101, 3)]
