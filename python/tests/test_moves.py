"""When sessions change gateways, against mock gateways in the test's own event loop."""

import asyncio
import itertools
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress

import pytest

from lotus_exchange import ConnectionOptions, Credentials, Session, Side, Voided, messages
from lotus_exchange.codec import encode_message, take_message
from lotus_exchange.gateways import GatewayDirectory


class MockGateway:
    def __init__(self):
        self.is_silent = self.is_refusing = False
        self.writers, self.lost_ids = {}, []
        self.first_request_ids = itertools.count(2**62, -(2**40))
        self.site_token, self.received_token = (3, 77), None

    async def serve_connection(self, reader, writer):
        buffer = bytearray()
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                buffer += data
                while not self.is_silent and (message := take_message(buffer)):
                    writer.write(b"".join(map(encode_message, self.list_answers(message, writer))))

    def list_answers(self, message, writer):
        match message:
            case messages.Login():
                self.writers[message.session] = writer
                self.received_token = (message.site_epoch, message.site_proof)
                yield messages.LoginAccepted(
                    gateway_time=0,
                    order_deadline_ns=5_000_000,
                    heartbeat_interval_ms=10_000,
                    firm=1,
                    partition_count=1,
                    first_request_id=next(self.first_request_ids),
                    site_epoch=self.site_token[0],
                    site_proof=self.site_token[1],
                )
                yield messages.ReplayComplete(last_report_number=0, generation_id=0, partition=0)
            case messages.Probe() | messages.HeartbeatRequest():
                yield messages.Heartbeat(
                    client_time=getattr(message, "client_time", 0), gateway_time=0
                )
            case messages.LostAlias():
                self.lost_ids.append(message.order_id)
            case messages.Cancel() | messages.Replace() if self.is_refusing:
                reason = messages.RefuseReason.UNAVAILABLE
                yield messages.Refused(
                    request_id=message.request_id, retry_after_us=0, reason=reason
                )
            case messages.Cancel() | messages.Replace():
                reason = messages.RejectReason.UNKNOWN_SYMBOL
                yield messages.Invalid(request_id=message.request_id, reason=reason)
            case messages.LogoutRequest():
                yield messages.Logout(value=0, reason=messages.LogoutReason.REQUESTED, text="")


@asynccontextmanager
async def start_sessions():
    """Yields two gateways, and the sessions 0, 2 and 4, which start at the first."""
    async with AsyncExitStack() as stack:
        gateways, addresses, sessions = [MockGateway(), MockGateway()], [], []
        for gateway in gateways:
            server = await asyncio.start_server(gateway.serve_connection, "127.0.0.1")
            stack.callback(server.close)
            addresses.append(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        for session in (0, 2, 4):
            options = ConnectionOptions(addresses, Credentials(session, "00" * 32), login_timeout=5)
            sessions.append(await stack.enter_async_context(Session(options)))
        yield gateways, sessions


async def submit_request(session):
    return type(await session.cancel_order("AAPL", Side.BUY, 1))


async def wait_for_login(gateway, session):
    while session not in gateway.writers:
        await asyncio.sleep(0.001)


@pytest.mark.parametrize("fault", ["is_silent", "is_refusing"])
async def test_sends_no_request_to_a_gateway_that_another_session_has_found_failed(fault):
    async with start_sessions() as (gateways, sessions):
        setattr(gateways[0], fault, True)
        assert await submit_request(sessions[0]) in (Voided, messages.Refused)
        while await submit_request(sessions[0]) is not messages.Invalid:
            await asyncio.sleep(0.005)

        assert await submit_request(sessions[1]) is messages.Invalid
        if fault == "is_silent":
            await wait_for_login(gateways[1], 4)


async def test_loses_no_request_in_a_planned_move():
    async with start_sessions() as (gateways, sessions):
        gateways[0].writers[0].write(encode_message(messages.MoveRequest()))
        while 0 not in gateways[1].writers:
            assert await submit_request(sessions[0]) is messages.Invalid

        assert await submit_request(sessions[1]) is messages.Invalid
        assert list(gateways[1].writers) == [0]


async def test_repeats_the_last_site_token_that_was_not_zero():
    async with start_sessions() as (gateways, [session, *_]):
        gateways[1].site_token = (0, 0)
        gateways[0].writers[0].write(encode_message(messages.MoveRequest()))
        while 0 not in gateways[1].writers:
            await submit_request(session)
        await submit_request(session)

        position = session.get_position()
        assert gateways[1].received_token == (position.site_epoch, position.site_proof) == (3, 77)


async def test_tells_only_the_next_gateway_that_a_cancel_names_a_failed_replace():
    async with start_sessions() as (gateways, [session, *_]):
        await session.replace_order("AAPL", Side.BUY, 7, quantity=10, price=100, new_order_id=1)
        await submit_request(session)
        gateways[0].writers[0].write(encode_message(messages.MoveRequest()))
        await wait_for_login(gateways[1], 0)

        await session.cancel_order("AAPL", Side.BUY, 7)
        await submit_request(session)
        await submit_request(session)

        assert [gateway.lost_ids for gateway in gateways] == [[], [1]]


def test_stays_at_a_refusing_gateway_once_most_have_refused_although_they_accept_logins():
    directory = GatewayDirectory([f"127.0.0.1:{port}" for port in range(1, 6)])
    decisions = []
    for gateway in directory.configured_gateways:
        for _ in range(8):
            gateway.record_refusal(order_deadline=0)
        decisions.append(directory.should_leave(gateway))
        gateway.record_readiness()

    assert decisions == [True, True, False, False, False]
