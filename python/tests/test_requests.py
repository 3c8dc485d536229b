"""The order and the timers of a session's requests, against a mock gateway."""

import asyncio
import socket
import ssl
import struct
import time
from contextlib import AsyncExitStack, asynccontextmanager, closing

import pytest
from test_cluster import receive_matching
from test_moves import MockGateway
from test_package import create_report

from lotus_exchange import (
    ConnectionOptions,
    Credentials,
    Disconnected,
    InDoubtError,
    LoggedIn,
    LoggedOutError,
    NotConnectedError,
    Session,
    Side,
    connection,
    failover,
    messages,
)
from lotus_exchange.codec import encode_message
from lotus_exchange.fields import Layout


class RecordingGateway(MockGateway):
    """Answers every request with `Invalid`."""

    def __init__(self):
        super().__init__()
        self.requests, self.heartbeat_count, self.is_answering_heartbeats = [], 0, True
        self.is_accepting = asyncio.Event()
        self.is_accepting.set()

    async def serve_connection(self, reader, writer):
        await self.is_accepting.wait()
        await super().serve_connection(reader, writer)

    def list_answers(self, message, writer):
        self.heartbeat_count += isinstance(message, messages.HeartbeatRequest)
        if isinstance(message, messages.HeartbeatRequest) and not self.is_answering_heartbeats:
            return []
        if not hasattr(message, "request_id"):
            return super().list_answers(message, writer)
        self.requests.append(message)
        reason = messages.RejectReason.UNKNOWN_SYMBOL
        return [messages.Invalid(request_id=message.request_id, reason=reason)]

    def send_reports(self, numbers):
        self.writers[0].write(b"".join(encode_message(create_report(n, 1)) for n in numbers))

    async def start_outage(self, session):
        self.is_accepting.clear()
        self.writers[0].close()
        await receive_matching(session, Disconnected)

    def list_request_classes(self):
        return list(map(type, self.requests))


@asynccontextmanager
async def start_session(order_lifetime=50, **changes):
    gateway = RecordingGateway()
    with closing(await asyncio.start_server(gateway.serve_connection, "127.0.0.1")) as server:
        addresses = [f"127.0.0.1:{server.sockets[0].getsockname()[1]}"]
        timeouts = {"connect_timeout": 60, "login_timeout": 30, "response_timeout": 300} | changes
        options = ConnectionOptions(addresses, Credentials(0, "00" * 32), **timeouts)
        async with Session(options, order_lifetime=order_lifetime) as session:
            await receive_matching(session, messages.ReplayComplete)
            yield gateway, session


def enter_order(session):
    return session.enter_order("AAPL", Side.BUY, quantity=1, price=1, order_id=1)


async def test_sends_a_cancel_after_its_held_order():
    async with start_session() as (gateway, session):
        await gateway.start_outage(session)
        order = asyncio.create_task(enter_order(session))
        asyncio.get_running_loop().call_later(0.01, gateway.is_accepting.set)

        await receive_matching(session, LoggedIn)
        await session.cancel_order("AAPL", Side.BUY, 1)

        await order
        assert gateway.list_request_classes() == [messages.NewOrder, messages.Cancel]


async def test_encodes_no_quote_entry_within_the_lifetime_of_its_request(monkeypatch):
    encode_block, encoding_times = Layout.encode_block, []

    def record_encoding(layout, block):
        if isinstance(block, messages.MassQuoteEntry):
            encoding_times.append(time.monotonic_ns())
        return encode_block(layout, block)

    monkeypatch.setattr(Layout, "encode_block", record_encoding)
    entry = messages.MassQuoteEntry(
        symbol="AAPL", bid_price=1, bid_quantity=1, offer_price=2, offer_quantity=1
    )
    async with start_session() as (gateway, session):
        # The lifetime starts before this conversion.
        start_times = []
        monkeypatch.setattr(
            type(session._clock),
            "convert_expiry",
            lambda *_: start_times.append(time.monotonic_ns()) or 1,
        )

        await session.send_quotes([entry] * 600)

        assert [len(request.entries) for request in gateway.requests] == [256, 256, 88]
        assert max(encoding_times) <= min(start_times)


async def test_sends_held_requests_with_the_ids_of_the_new_connection():
    async with start_session() as (gateway, session):
        await gateway.start_outage(session)
        calls = asyncio.gather(
            session.cancel_order("AAPL", Side.BUY, 1), session.set_kill_switch(True)
        )
        await asyncio.sleep(0)

        gateway.is_accepting.set()
        await calls
        await enter_order(session)

        second_login_id = 2**62 - 2**40
        actual = [request.request_id - second_login_id for request in gateway.requests]
        assert actual == [0, 1, 2]
        assert session.get_position().last_request_id == second_login_id + 2


async def test_sends_requests_to_all_partitions_before_an_order_that_starts_later():
    async with start_session() as (gateway, session):
        await asyncio.gather(
            session.cancel_all_orders(),
            session.set_kill_switch(False),
            session.fetch_open_orders(),
            enter_order(session),
            return_exceptions=True,
        )

        expected = [messages.MassCancel, messages.KillSwitch, messages.MassStatusRequest]
        assert gateway.list_request_classes() == [*expected, messages.NewOrder]


async def test_sends_the_held_request_of_a_canceled_call():
    async with start_session() as (gateway, session):
        await gateway.start_outage(session)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(session.cancel_order("AAPL", Side.BUY, 1), 0.01)
        with pytest.raises(ValueError, match="not a valid order_id"):
            await asyncio.wait_for(session.cancel_order("AAPL", Side.BUY, -1), 5)

        gateway.is_accepting.set()
        await enter_order(session)

        assert gateway.list_request_classes() == [messages.Cancel, messages.NewOrder]


async def test_never_sends_a_held_request_whose_call_has_failed():
    async with start_session(order_lifetime=0.01, connect_timeout=3) as (gateway, session):
        await gateway.start_outage(session)
        assert isinstance(await enter_order(session), messages.Refused)
        with pytest.raises(NotConnectedError):
            await session.cancel_all_orders()

        gateway.is_accepting.set()
        await receive_matching(session, LoggedIn)
        await session.cancel_order("AAPL", Side.BUY, 1)

        assert gateway.list_request_classes() == [messages.Cancel]


async def test_counts_a_slow_login_against_the_lifetime_of_a_held_order():
    async with start_session(order_lifetime=50) as (gateway, session):
        await gateway.start_outage(session)
        order = asyncio.create_task(enter_order(session))
        await asyncio.sleep(0)
        await asyncio.sleep(0.5)
        gateway.is_accepting.set()

        await order

        # The gateway's clock is 0 when it accepts the login.
        assert 0 < gateway.requests[0].expiry <= 49.5e9


async def test_adds_no_slow_login_to_the_lifetime_of_the_next_order():
    start_time = time.monotonic()
    async with start_session(order_lifetime=50) as (gateway, session):
        first_login_seconds = time.monotonic() - start_time
        await gateway.start_outage(session)
        gateway.is_answering_heartbeats = False
        await asyncio.sleep(0.5)
        accept_time = time.monotonic()
        gateway.is_accepting.set()
        await receive_matching(session, LoggedIn)

        await enter_order(session)

        # The gateway's clock is 0 when it accepts the login.
        max_expiry = 50.05 + first_login_seconds + time.monotonic() - accept_time
        assert 50e9 < gateway.requests[0].expiry <= max_expiry * 1e9


async def test_adds_no_slow_first_login_to_the_lifetime_of_the_first_order(monkeypatch):
    serve_connection, accept_times = MockGateway.serve_connection, []

    async def serve_after_delay(*arguments):
        await asyncio.sleep(0.5)
        accept_times.append(time.monotonic())
        await serve_connection(*arguments)

    monkeypatch.setattr(MockGateway, "serve_connection", serve_after_delay)
    async with start_session(order_lifetime=50) as (gateway, session):
        await enter_order(session)

        # The gateway's clock is 0 when it accepts the login, and in its heartbeats.
        max_expiry = 50.05 + time.monotonic() - accept_times[0]
        assert 50e9 < gateway.requests[0].expiry <= max_expiry * 1e9


@pytest.mark.parametrize("has_request", [False, True])
async def test_leaves_a_gateway_that_sends_reports_but_answers_nothing(has_request):
    async with start_session(response_timeout=1) as (gateway, session):
        gateway.is_silent = True
        requests = [asyncio.create_task(enter_order(session)) for _ in range(has_request)]
        disconnect, number = asyncio.create_task(receive_matching(session, Disconnected)), 1
        while not disconnect.done() and number < 5000:
            gateway.send_reports([number])
            number += 1
            await asyncio.sleep(0.001)
        gateway.is_silent = False

        assert disconnect.done()
        await asyncio.gather(*requests)


async def test_sends_heartbeats_while_the_application_takes_queued_events():
    async with start_session() as (gateway, session):
        gateway.send_reports(range(1, 1001))
        await enter_order(session)
        gateway.heartbeat_count = 0

        async for report in session:
            time.sleep(0.005)
            if gateway.heartbeat_count or report.number == 1000:
                break

        assert gateway.heartbeat_count


async def test_reads_a_long_replay_only_as_fast_as_the_application_takes_it(monkeypatch):
    monkeypatch.setattr(failover, "BACKLOG_LENGTH", 10, raising=False)
    monkeypatch.setattr(failover, "_MAX_QUEUED_EVENTS", 200)
    async with start_session() as (gateway, session):
        for number in range(1, 501):
            if number <= 50:
                gateway.send_reports(range(10 * number - 9, 10 * number + 1))
            assert (await session.receive_event()).number == number
            time.sleep(0.002)


async def test_leaves_a_silent_gateway_while_the_application_works_through_a_backlog(monkeypatch):
    monkeypatch.setattr(failover, "BACKLOG_LENGTH", 10)
    async with start_session(response_timeout=0.5, login_timeout=1) as (gateway, session):
        gateway.send_reports(range(1, 2001))
        gateway.is_silent = True

        for _ in range(1000):
            if not gateway.writers[0].is_closing():
                await session.receive_event()
                time.sleep(0.01)

        assert gateway.writers[0].is_closing()


async def receive_slowly(session, expected_class):
    """Returns the report numbers before an event of `expected_class`, like a blocking handler."""
    numbers = []
    while not isinstance(event := await session.receive_event(), expected_class):
        numbers += [event.number] if isinstance(event, messages.Report) else []
        time.sleep(0.003)
    return numbers


async def test_leaves_a_silent_connection_to_a_live_gateway_during_a_backlog(monkeypatch):
    monkeypatch.setattr(failover, "BACKLOG_LENGTH", 10)
    async with start_session(response_timeout=0.5) as (gateway, session):
        gateway.send_reports(range(1, 11))
        await session.receive_event()
        gateway.send_reports(range(11, 3001))
        gateway.writers[0].write = lambda _: None
        time.sleep(0.003)

        numbers = await receive_slowly(session, Disconnected)

        assert numbers == list(range(2, len(numbers) + 2))
        assert len(numbers) < 2999


async def test_logs_in_again_after_the_reports_that_fit_into_the_backlog(monkeypatch):
    monkeypatch.setattr(failover, "BACKLOG_LENGTH", 10)
    monkeypatch.setattr(connection, "_MAX_DEFERRED_BYTES", 2000)
    async with start_session() as (gateway, session):
        gateway.send_reports(range(1, 11))
        await session.receive_event()
        gateway.send_reports(range(11, 401))
        time.sleep(0.003)

        numbers = await receive_slowly(session, LoggedIn)

        assert numbers == list(range(2, len(numbers) + 2))
        assert 10 < len(numbers) < 399


async def test_delivers_the_backlog_before_a_final_logout(monkeypatch):
    monkeypatch.setattr(failover, "BACKLOG_LENGTH", 10)
    async with start_session() as (gateway, session):
        gateway.send_reports(range(1, 11))
        await session.receive_event()
        gateway.send_reports(range(11, 201))
        logout = messages.Logout(value=1, reason=messages.LogoutReason.SUPERSEDED, text="")
        gateway.writers[0].write(encode_message(logout))
        gateway.writers[0].close()

        for number in range(2, 201):
            time.sleep(0.003)
            assert (await session.receive_event()).number == number

        with pytest.raises(LoggedOutError):
            await session.receive_event()


async def test_stops_at_a_logout_that_precedes_a_write_error():
    async with start_session() as (gateway, session):
        logout = messages.Logout(value=1, reason=messages.LogoutReason.SUPERSEDED, text="")
        writer = gateway.writers[0]
        linger = struct.pack("ii", 1, 0)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, linger)
        writer.write(encode_message(logout))
        writer.transport.abort()
        # The reset is sent before this task resumes, and the session's reader runs after it.
        await asyncio.sleep(0)

        with pytest.raises(InDoubtError) as error:
            await enter_order(session)

        assert error.value.__cause__.logout == logout


async def test_starts_sixteen_unanswered_tls_handshakes_per_100_ms(monkeypatch):
    monkeypatch.setattr(ConnectionOptions, "ssl_context", ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
    writers, start_time = [], time.monotonic()
    async with AsyncExitStack() as stack:
        server = await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1")
        stack.callback(server.close)
        addresses = [f"127.0.0.1:{server.sockets[0].getsockname()[1]}"]
        options = ConnectionOptions(
            addresses, Credentials(0, "00" * 32), connect_timeout=60, login_timeout=60
        )
        for _ in range(48):
            stack.callback(asyncio.create_task(Session(options).__aenter__()).cancel)

        while len(writers) < 48:
            await asyncio.sleep(0.001)
            assert len(writers) <= 16 * (1 + (time.monotonic() - start_time) // 0.1)
