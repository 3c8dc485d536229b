"""The client and its example against a real cluster, over TLS."""

import asyncio
import datetime
import os
import random
import signal
import socket
import sys
import time
from contextlib import asynccontextmanager
from dataclasses import replace
from pathlib import Path

import pytest
from conftest import SETTINGS, TIMEOUT, Venue

from lotus_exchange import (
    BID_QUOTE_ID,
    OFFER_QUOTE_ID,
    Capacity,
    Credentials,
    Disconnected,
    DropCopySubscriber,
    ExpiredError,
    FeedSubscriber,
    Level,
    LimitKind,
    LoggedIn,
    LoggedOutError,
    LotusError,
    MassQuoteEntry,
    NotConnectedError,
    SelfTradePrevention,
    Session,
    SessionPosition,
    ShortSale,
    Side,
    TimeInForce,
    Voided,
    channels,
    fetch_trades,
    get_partition,
    parse_price,
    symbols,
)
from lotus_exchange.messages import (
    Accepted,
    Canceled,
    CancelReason,
    Executed,
    Invalid,
    MassQuoteApplied,
    Refused,
    RejectReason,
    ReplayComplete,
    Report,
    Subscribed,
    SubscribeRejected,
    SubscribeRejectReason,
    Triggered,
)

PARTITION_COUNT = 3
PRICE, TICK = parse_price("100"), parse_price("0.01")


async def receive_matching(client, event_class):
    return await anext(event async for event in client if isinstance(event, event_class))


async def receive_replay(session):
    events = []
    while sum(isinstance(event, ReplayComplete) for event in events) < PARTITION_COUNT:
        events.append(await session.receive_event())
    return [event for event in events if isinstance(event, Report)]


async def follow_book(feed, condition):
    while "AAPL" not in feed.books or not condition(feed.books["AAPL"]):
        await feed.receive_event()
    return feed.books["AAPL"]


async def enter_order(session, side, quantity, price, **options):
    """Repeats an order that is refused, as it can be while leaders settle."""
    while True:
        outcome = await session.enter_order("AAPL", side, quantity=quantity, price=price, **options)
        if not isinstance(outcome, Refused):
            return outcome
        await asyncio.sleep(0.02)


async def test_trades_with_every_kind_of_request(venue):
    async with (
        Session(venue.create_options(1)) as maker,
        Session(venue.create_options(2)) as taker,
        FeedSubscriber(venue.create_options(1, "feed")) as feed,
    ):
        options = {"display_quantity": 20, "time_in_force": TimeInForce.GOOD_TILL_CANCEL}
        iceberg = await enter_order(maker, Side.SELL, 100, PRICE, **options)
        post_only = await enter_order(taker, Side.BUY, 5, PRICE, is_post_only=True)
        assert post_only.reason is RejectReason.WOULD_TRADE
        assert (await enter_order(taker, Side.BUY, 5, None)).price is None
        fill = await receive_matching(maker, Executed)
        assert (fill.order_id, fill.price, fill.quantity) == (iceberg.order_id, PRICE, 5)
        book = await follow_book(feed, lambda book: book.last_sequence == fill.sequence)
        assert book.list_levels(Side.SELL) == [Level(PRICE, 15, 1)]

        replaced = await maker.replace_order(
            "AAPL", Side.SELL, iceberg.order_id, quantity=60, price=PRICE
        )
        assert replaced.new_order_id == iceberg.order_id
        await maker.replace_order(
            "AAPL", Side.SELL, iceberg.order_id, quantity=50, price=PRICE, new_order_id=7
        )
        status = await maker.fetch_order_status("AAPL", 7)
        assert (status.open_quantity, status.executed_quantity) == (45, 5)
        assert (await maker.cancel_order("AAPL", Side.SELL, 7)).canceled_quantity == 45
        assert isinstance(await maker.cancel_order("MISSING", Side.SELL, 7), Invalid)

        for side, price in ((Side.BUY, PRICE), (Side.BUY, PRICE), (Side.SELL, PRICE + TICK)):
            await enter_order(maker, side, 1, price)
        for symbol in ("AAPL", None):
            sides = [order.side for order in await maker.fetch_open_orders(symbol)]
            assert sides == [Side.BUY, Side.BUY, Side.SELL]
        outcomes = await maker.cancel_all_orders(side=Side.BUY)
        assert sorted(outcome.canceled_count for outcome in outcomes) == [0, 0, 2]
        assert sum(outcome.canceled_count for outcome in await maker.set_kill_switch(True)) == 1
        states = await maker.fetch_kill_switches()
        switches = {(state.is_engaged_by_firm, state.is_engaged_by_operator) for state in states}
        assert switches == {(True, False)}
        assert (await enter_order(maker, Side.BUY, 1, PRICE)).reason is RejectReason.KILL_SWITCH
        await maker.set_kill_switch(False)
        assert isinstance(await enter_order(maker, Side.BUY, 1, PRICE), Accepted)


async def test_names_the_long_symbols_that_the_program_has_never_used(venue):
    names = [f"MSFT  270115C0015000{index}" for index in range(3)]
    for name in names:
        venue.run_command("admin", "list-instrument", name, "--tick-size=1", "--lot-size=1")
        venue.run_command("order", "new", "buy", name, "1", "5", "--session=1", "--retries=100")

    async with FeedSubscriber(venue.create_options(1, "feed")) as feed:
        while not feed.books.keys() >= set(names):
            await feed.receive_event()
    symbols._long_names.clear()
    async with Session(venue.create_options(1)) as session:
        orders = await session.fetch_open_orders()
        canceled = await session.cancel_order(names[0], Side.BUY, 1)

    assert sorted(order.symbol for order in orders) == names
    assert (canceled.symbol, canceled.reason) == (names[0], RejectReason.UNKNOWN_ORDER)


async def test_splits_quotes_and_names_the_rejected_sides(venue):
    name = "MSFT  270115P00150000"
    venue.run_command("admin", "list-instrument", name, "--tick-size=1", "--lot-size=1")
    entries = [
        MassQuoteEntry(
            symbol=symbol, bid_price=bid, bid_quantity=5, offer_price=2 * PRICE, offer_quantity=5
        )
        for symbol, bid in [("AAPL", PRICE), (name, PRICE + TICK)] * 150
    ]
    async with Session(venue.create_options(1)) as session:
        results = await session.send_quotes(entries)
        while not all(isinstance(result.outcome, MassQuoteApplied) for result in results):
            await asyncio.sleep(0.05)
            results = await session.send_quotes(entries)
        quotes = await session.fetch_open_orders()
        outcomes = await session.cancel_quotes()

    rejections = [it for result in results for it in result.rejections]
    assert {(it.symbol, it.side, it.reason) for it in rejections} == {
        (name, Side.BUY, RejectReason.INVALID_PRICE)
    }
    assert len(rejections) == 150
    assert sorted((it.symbol, it.order_id) for it in quotes) == [
        ("AAPL", BID_QUOTE_ID),
        ("AAPL", OFFER_QUOTE_ID),
        (name, OFFER_QUOTE_ID),
    ]
    assert sum(outcome.canceled_count for outcome in outcomes) == 3


async def test_cancels_after_a_chosen_grace_period_while_an_auxiliary_login_watches(venue):
    options = venue.create_options(1)
    with pytest.raises(ValueError, match="disconnect_grace_period is 0, expected 1 to 3600"):
        Session(options, disconnect_grace_period=0)
    async with Session(options, disconnect_grace_period=1) as session:
        accepted = await enter_order(session, Side.BUY, 1, PRICE)

    async with Session(options, is_auxiliary=True) as observer:
        canceled = await receive_matching(observer, Canceled)

    assert (canceled.order_id, canceled.reason) == (accepted.order_id, CancelReason.DISCONNECTED)
    # The venue's default is 10 s.
    assert 10**9 <= canceled.timestamp - accepted.timestamp < 10**10


async def test_skips_the_replay_and_lists_the_open_orders(venue):
    options = venue.create_options(1)
    async with Session(options, cancel_on_disconnect=False) as session:
        first = await enter_order(session, Side.BUY, 1, PRICE)

    async with Session(options, skips_replay=True, cancel_on_disconnect=False) as later:
        second = await enter_order(later, Side.BUY, 1, PRICE)
        assert await receive_matching(later, Report) == second
        assert second.number in later.get_position().last_report_numbers
        open_ids = {status.order_id for status in await later.fetch_open_orders()}
        await later.cancel_all_orders()

    assert {first.order_id, second.order_id} <= open_ids


async def test_resumes_after_the_last_event_that_the_application_received(venue):
    future_epoch = time.time_ns() // 1000 + 3600 * 10**6
    options, position = venue.create_options(1), SessionPosition(login_epoch=future_epoch)
    async with Session(options, position=position, cancel_on_disconnect=False) as session:
        first, second = [await enter_order(session, Side.BUY, 1, PRICE) for _ in range(2)]
        assert await receive_matching(session, Report) == first
        position = session.get_position()

    async with Session(options, position=position, cancel_on_disconnect=False) as resumed:
        assert await receive_replay(resumed) == [second]
        # The new client's clock is an hour behind the epoch in use.
        async with Session(options) as successor:
            assert [await receive_matching(successor, Report) for _ in range(2)] == [first, second]
            with pytest.raises(LoggedOutError, match="SUPERSEDED"):
                await receive_matching(resumed, Report)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "pause"])
async def test_loses_and_repeats_nothing_when_its_gateway_and_feed_node_fails(venue, fault):
    status = venue.wait_until_trading()
    leader = status["partitions"][get_partition("AAPL", PARTITION_COUNT)]["leader"]
    # The session's first gateway is its id modulo their number.
    options = venue.create_options(3 + leader, response_timeout=1, login_timeout=1)
    feed_options = replace(options, addresses=venue.list_addresses("feed"))
    generator, tasks = random.Random(1), []
    async with (
        Session(options, cancel_on_disconnect=False) as session,
        FeedSubscriber(feed_options, ["AAPL"], is_from_start=True) as feed,
        DropCopySubscriber(feed_options) as drop_copy,
    ):
        for order_id in range(300):
            side, price = generator.choice(list(Side)), PRICE + TICK * generator.randrange(8)
            order = session.enter_order(
                "AAPL",
                side,
                quantity=10 + order_id,
                price=price,
                order_id=order_id,
                self_trade_prevention=SelfTradePrevention.OFF,
            )
            tasks.append(asyncio.create_task(order))
            await asyncio.sleep(0 if 100 <= order_id < 150 else 0.002)
            if order_id == 140:
                os.kill(status["nodes"][leader]["pid"], fault)
        outcomes = await asyncio.gather(*tasks)
        last = await enter_order(session, Side.BUY, 1, PRICE - TICK, order_id=300)
        book = await follow_book(feed, lambda book: book.last_sequence == last.sequence)
        copies = [await drop_copy.receive_event() for _ in range(last.number)]
    events = [event async for event in session]
    if fault is signal.SIGSTOP:
        assert any(isinstance(outcome, Voided) for outcome in outcomes)
        os.kill(status["nodes"][leader]["pid"], signal.SIGCONT)

    gateways = [event.address for event in events if isinstance(event, LoggedIn | Disconnected)]
    assert gateways[0] == gateways[1] == options.addresses[leader] != gateways[-1]
    reports = [event for event in events if isinstance(event, Report)]
    assert any(isinstance(report, Executed) for report in reports)
    accepted = [outcome for outcome in [*outcomes, last] if isinstance(outcome, Accepted)]
    assert accepted == [report for report in reports if isinstance(report, Accepted)]
    assert [copy.report for copy in copies] == reports
    day = await fetch_trades(feed_options)
    assert (day.day_number, day.has_ended) == (1, False)
    fills = [report for report in reports if isinstance(report, Executed)]
    assert [trade.report for trade in day.trades] == fills
    with pytest.raises(ValueError, match="after the current day 1"):
        await fetch_trades(feed_options, 2)
    async with DropCopySubscriber(feed_options, {copies[9].partition: copies[9].number}) as resumed:
        assert await resumed.receive_event() == copies[10]
    async with Session(options, cancel_on_disconnect=False) as replay:
        assert await receive_replay(replay) == reports
    async with FeedSubscriber(feed_options, ["AAPL"]) as late_feed:
        snapshot = await late_feed.receive_event()
    assert snapshot.orders == book.list_orders(Side.BUY) + book.list_orders(Side.SELL)


async def test_refuses_an_order_whose_lifetime_ends_during_an_outage_and_holds_a_cancel(venue):
    process_ids = [node["pid"] for node in venue.wait_until_trading()["nodes"]]
    addresses = venue.list_addresses("order")[:1]
    options = venue.create_options(1, addresses=addresses, response_timeout=1)
    async with Session(options, order_lifetime=1) as session:
        resting = await enter_order(session, Side.BUY, 1, PRICE)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        try:
            await receive_matching(session, Disconnected)
            cancel = asyncio.create_task(session.cancel_order("AAPL", Side.BUY, resting.order_id))
            async with asyncio.timeout(10):
                outcomes = await asyncio.gather(
                    session.enter_order("AAPL", Side.BUY, quantity=1, price=PRICE, order_id=7),
                    session.replace_order("AAPL", Side.BUY, 7, quantity=2, price=PRICE),
                )
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)

        assert [type(outcome) for outcome in outcomes] == [Refused, Refused]
        assert (await cancel).canceled_quantity == 1
        assert (await session.fetch_order_status("AAPL", 7)).reason is RejectReason.UNKNOWN_ORDER


@pytest.mark.parametrize("fault", [signal.SIGTERM, signal.SIGKILL])
async def test_moves_to_a_gateway_that_it_has_learned_from_the_venue(venue, fault):
    process_id = venue.wait_until_trading()["nodes"][0]["pid"]
    options = venue.create_options(1, addresses=venue.list_addresses("order")[:1])
    async with Session(options) as session:
        await enter_order(session, Side.BUY, 1, PRICE)
        os.kill(process_id, fault)
        await receive_matching(session, Disconnected)
        assert (await receive_matching(session, LoggedIn)).address != options.addresses[0]
        assert isinstance(await enter_order(session, Side.BUY, 1, PRICE), Accepted)


async def test_names_the_cause_of_a_failed_login_or_subscription(venue):
    with pytest.raises(LoggedOutError, match="BAD_CREDENTIALS"):
        await Session(venue.create_options(1, credentials=Credentials(1, "00" * 32))).__aenter__()
    # The certificate has the address 127.0.0.1, but not this name.
    addresses = [venue.list_addresses("order")[0].replace("127.0.0.1", "localhost")]
    with pytest.raises(NotConnectedError, match="CERTIFICATE_VERIFY_FAILED"):
        await Session(venue.create_options(1, addresses=addresses, connect_timeout=2)).__aenter__()
    with pytest.raises(LotusError, match="not listed"):
        async with FeedSubscriber(venue.create_options(1, "feed"), ["MISSING"]) as feed:
            await feed.receive_event()


@asynccontextmanager
async def run_market_maker(venue, *arguments):
    maker = await asyncio.create_subprocess_exec(
        *(sys.executable, Path(__file__).parents[1] / "examples/market_maker.py", "AAPL", "100"),
        *("--session=1", f"--ca-file={venue.ca_file}", *arguments),
        *(
            f"--{port}-addresses={','.join(venue.list_addresses(port))}"
            for port in ("order", "feed")
        ),
        env=os.environ
        | {
            "LOTUS_SECRET": venue.get_credentials(1).secret,
            "PYTHONPATH": str(Path(__file__).parents[1] / "src"),
        },
        stdout=asyncio.subprocess.PIPE,
    )
    try:
        yield maker
    finally:
        if maker.returncode is None:
            maker.kill()
            await maker.wait()


def has_quotes(bid, offer):
    return lambda book: [book.get_best_price(side) for side in Side] == [bid, offer]


async def test_market_maker_moves_its_quotes_after_a_fill_and_cancels_them_on_exit(venue):
    async with (
        run_market_maker(venue) as maker,
        Session(venue.create_options(2)) as taker,
        FeedSubscriber(venue.create_options(2, "feed"), ["AAPL"]) as feed,
    ):
        await follow_book(feed, has_quotes(PRICE - 5 * TICK, PRICE + 5 * TICK))
        accepted = await enter_order(taker, Side.BUY, 100, PRICE + 5 * TICK)
        await follow_book(feed, has_quotes(PRICE + TICK, PRICE + 11 * TICK))
        arguments = ("admin", "break-trade", "AAPL", str(accepted.sequence + 1))
        await asyncio.to_thread(venue.run_command, *arguments)
        await follow_book(feed, has_quotes(PRICE, PRICE + 10 * TICK))
        maker.terminate()
        assert await maker.communicate() == (b"AAPL: SELL 100 at 100.05, inventory -100\n", None)
        assert maker.returncode == 0
        await follow_book(feed, has_quotes(None, None))


async def test_market_maker_follows_a_change_of_the_tick_size(venue):
    async with (
        run_market_maker(venue),
        Session(venue.create_options(2)) as taker,
        FeedSubscriber(venue.create_options(2, "feed"), ["AAPL"]) as feed,
    ):
        await follow_book(feed, has_quotes(PRICE - 5 * TICK, PRICE + 5 * TICK))
        arguments = ("admin", "list-instrument", "AAPL", "--tick-size=0.05", "--lot-size=1")
        await asyncio.to_thread(venue.run_command, *arguments)
        await enter_order(taker, Side.BUY, 100, PRICE + 5 * TICK)
        await follow_book(feed, has_quotes(PRICE - 15 * TICK, PRICE + 35 * TICK))


async def test_market_maker_exits_if_its_login_may_not_set_quote_limits(tmp_path):
    venue = Venue(tmp_path / "cluster")
    with venue.run_cluster("--nodes=3", "--partitions=1", *(f"--set={text}" for text in SETTINGS)):
        venue.run_command("admin", "set-roles", "1", "trade,market-data")
        async with run_market_maker(venue) as maker:
            assert await asyncio.wait_for(maker.wait(), TIMEOUT) == 1


@asynccontextmanager
async def run_venue_with_expired_trade(tmp_path):
    venue = Venue(tmp_path / "cluster")
    settings = [*SETTINGS, "retained_days=0", "discard_unarchived_days=true"]
    with venue.run_cluster("--nodes=3", "--partitions=1", *(f"--set={text}" for text in settings)):
        for session_id, side in ((1, Side.BUY), (2, Side.SELL)):
            async with Session(venue.create_options(session_id)) as session:
                await enter_order(session, side, 500, PRICE)
        venue.run_command("admin", "cut-journal")
        while any(
            node["status"]["partitions"][0]["retention"]["finished_day_count"] == 0
            for node in venue.wait_until_trading()["nodes"]
        ):
            await asyncio.sleep(0.05)

    # The restart empties the memory of recent reports.
    with venue.run_cluster():
        yield venue


async def test_market_maker_needs_the_inventory_of_its_expired_reports(tmp_path):
    async with run_venue_with_expired_trade(tmp_path) as venue:
        async with run_market_maker(venue) as maker:
            assert await maker.wait() == 1
        async with (
            run_market_maker(venue, "--expired-inventory=500"),
            FeedSubscriber(venue.create_options(2, "feed"), ["AAPL"]) as feed,
        ):
            await follow_book(feed, has_quotes(None, PRICE))


async def test_drop_copy_starts_live_after_the_start_of_the_day_has_expired(tmp_path):
    async with run_venue_with_expired_trade(tmp_path) as venue:
        options = venue.create_options(1, "feed")
        with pytest.raises(ExpiredError):
            async with DropCopySubscriber(options) as copies:
                await copies.receive_event()
        with pytest.raises(ExpiredError):
            await fetch_trades(options)

        async with DropCopySubscriber(options, is_live=True) as copies:
            assert list(copies.get_last_numbers()) == [0]
            async with Session(venue.create_options(1)) as session:
                accepted = await enter_order(session, Side.BUY, 1, PRICE)
            assert (await copies.receive_event()).report == accepted


async def test_subscribes_at_another_replica_if_the_next_message_has_expired(venue, monkeypatch):
    async with Session(venue.create_options(1)) as session:
        accepted = await enter_order(session, Side.BUY, 1, PRICE)
    receive_message, expired_partitions = channels.Connection.receive_message, set()

    async def reject_first_subscription(connection):
        message = await receive_message(connection)
        if not isinstance(message, Subscribed) or message.partition in expired_partitions:
            return message
        expired_partitions.add(message.partition)
        return SubscribeRejected(partition=message.partition, reason=SubscribeRejectReason.EXPIRED)

    monkeypatch.setattr(channels.Connection, "receive_message", reject_first_subscription)
    async with DropCopySubscriber(venue.create_options(1, "feed")) as copies:
        assert (await copies.receive_event()).report == accepted


async def test_drop_copy_resumes_a_partition_without_reports_on_a_later_day(venue):
    options = venue.create_options(1, "feed")
    async with DropCopySubscriber(options) as copies:
        while len(copies.get_last_numbers()) < PARTITION_COUNT:
            await asyncio.sleep(0.01)
    async with Session(venue.create_options(1)) as session:
        accepted = await enter_order(session, Side.BUY, 1, PRICE)
    venue.run_command("admin", "end-day")

    async with DropCopySubscriber(options, copies.get_last_numbers()) as resumed:
        copy = await resumed.receive_event()

    assert copy.report == accepted
    assert resumed.get_last_numbers() == copies.get_last_numbers() | {copy.partition: copy.number}


async def test_subscribes_at_its_configured_addresses_if_the_listed_ones_are_unreachable(
    venue, monkeypatch
):
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        monkeypatch.setattr(channels, "format_address", lambda _: address)
        async with FeedSubscriber(venue.create_options(1, "feed"), ["AAPL"]) as feed:
            assert (await feed.receive_event()).symbol == "AAPL"


async def test_triggers_a_stop_that_counts_against_the_firms_own_limit(venue):
    async with (
        Session(venue.create_options(1)) as seller,
        Session(venue.create_options(2)) as buyer,
    ):
        terms = {"stop_price": PRICE, "short_sale": ShortSale.SHORT, "capacity": Capacity.AGENCY}
        await enter_order(buyer, Side.BUY, 10, PRICE)
        stop = await enter_order(seller, Side.SELL, 4, None, **terms)
        assert {name: getattr(stop, name) for name in terms} == terms
        assert [order.stop_price for order in await seller.fetch_open_orders()] == [PRICE]
        await seller.set_limit(LimitKind.MAX_OPEN_ORDERS, 1)
        assert {state.max_open_orders for state in await seller.fetch_risk_states()} == {1}
        rejection = await enter_order(seller, Side.SELL, 1, PRICE + TICK)
        assert rejection.reason is RejectReason.OPEN_ORDER_LIMIT
        await seller.set_limit(LimitKind.MAX_OPEN_ORDERS, 0)

        await enter_order(seller, Side.SELL, 1, PRICE)

        assert (await receive_matching(seller, Triggered)).order_id == stop.order_id
        fill = await receive_matching(seller, Executed)
        assert (fill.order_id, fill.quantity) == (stop.order_id, 4)


async def test_lists_a_good_till_date_and_an_at_the_close_order(venue):
    async with Session(venue.create_options(1)) as session:
        dated = {"time_in_force": TimeInForce.GOOD_TILL_DATE}
        rejection = await enter_order(session, Side.BUY, 1, PRICE, **dated)
        assert rejection.reason is RejectReason.INVALID_EXPIRE_DATE

        date = datetime.date(2100, 1, 1)
        await enter_order(session, Side.BUY, 1, PRICE, expire_date=date, **dated)
        await enter_order(session, Side.SELL, 1, PRICE, time_in_force=TimeInForce.AT_THE_CLOSE)

        orders = await session.fetch_open_orders()
        actual = [(order.time_in_force, order.expire_date) for order in orders]
        assert actual == [(TimeInForce.GOOD_TILL_DATE, 47_482), (TimeInForce.AT_THE_CLOSE, 0)]


async def test_shows_no_book_for_an_unlisted_name_with_the_key_of_a_listed_one(venue, monkeypatch):
    listed_name, name = "XYZ 270922C03800500", "XYZ 270319P01229500"
    monkeypatch.setattr(symbols, "_long_names", {})
    venue.run_command("admin", "list-instrument", listed_name, "--tick-size=1", "--lot-size=1")

    with pytest.raises(LotusError, match="not listed"):
        async with FeedSubscriber(venue.create_options(1, "feed"), [name]) as subscriber:
            await subscriber.receive_event()
    async with FeedSubscriber(venue.create_options(1, "feed"), [listed_name]) as subscriber:
        assert (await subscriber.receive_event()).symbol == listed_name


async def test_keeps_an_unlisted_name_out_of_the_book_of_a_name_with_the_same_key(venue):
    listed_name, name = "XYZ 270922C03800500", "XYZ 270319P01229500"
    venue.run_command("admin", "list-instrument", listed_name, "--tick-size=1", "--lot-size=1")
    prices = {"bid_price": 10_000, "offer_price": 0}
    entry = MassQuoteEntry(symbol=name, bid_quantity=1, offer_quantity=0, **prices)

    async with Session(venue.create_options(1), order_lifetime=5) as session:
        # The gateway can learn of the listing after the command has returned.
        while not isinstance(outcome := await session.cancel_order(name, Side.BUY, 1), Invalid):
            await asyncio.sleep(0.01)
        assert outcome.reason is RejectReason.UNKNOWN_SYMBOL
        while isinstance((result := (await session.send_quotes([entry]))[0]).outcome, Refused):
            await asyncio.sleep(0.01)
        assert {it.reason for it in result.rejections} == {RejectReason.UNKNOWN_SYMBOL}
        assert await session.fetch_open_orders() == []
        with pytest.raises(ValueError, match="same key"):
            await session.send_quotes([entry, replace(entry, symbol=listed_name)])
        for symbol in [listed_name, name] * 2:
            while isinstance(outcome := await session.cancel_order(symbol, Side.BUY, 1), Refused):
                await asyncio.sleep(0.01)
            assert getattr(outcome, "symbol", None) == (None if symbol == name else listed_name)
