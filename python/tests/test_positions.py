"""A session that skips the replay, and its saved position, against a mock gateway."""

import asyncio
import time
from contextlib import asynccontextmanager, closing
from dataclasses import replace

import pytest
from test_cluster import receive_matching
from test_moves import MockGateway
from test_package import create_report
from test_requests import start_session

from lotus_exchange import (
    ConnectionOptions,
    Credentials,
    LoggedOutError,
    Session,
    SessionPosition,
    Side,
    failover,
    messages,
)
from lotus_exchange.codec import encode_message
from lotus_exchange.ledger import Ledger

OLD_REPORT_COUNT = 3


class ReplayingGateway(MockGateway):
    """Replays two partitions, and ends its first connection before message `cut_index`."""

    def __init__(self, cut_index=None, available_partitions=(0, 1)):
        super().__init__()
        self.cut_index, self.available_partitions = cut_index, available_partitions
        self.report_counts, self.requests = [OLD_REPORT_COUNT] * 2, []

    def list_answers(self, message, writer):
        if hasattr(message, "request_id"):
            self.requests.append(message)
        if not isinstance(message, messages.Login):
            return super().list_answers(message, writer)
        answers = [replace(next(super().list_answers(message, writer)), partition_count=2)]
        listed = {entry.partition: entry.last_report_number for entry in message.partitions}
        for partition in self.available_partitions:
            count = self.report_counts[partition]
            start = listed.get(partition, count if message.skips_replay else 0)
            answers += [create_partition_report(partition, n + 1) for n in range(start, count)]
            answers.append(
                messages.ReplayComplete(
                    partition=partition, last_report_number=count, generation_id=0
                )
            )
        if self.cut_index is not None:
            answers, self.cut_index = answers[: self.cut_index], None
            asyncio.get_running_loop().call_later(0.05, writer.close)
        return answers


def create_partition_report(partition, number):
    return replace(create_report(number, 1), symbol=f"*{partition}")


@asynccontextmanager
async def start_gateway(gateway):
    with closing(await asyncio.start_server(gateway.serve_connection, "127.0.0.1")) as server:
        addresses = [f"127.0.0.1:{server.sockets[0].getsockname()[1]}"]
        timeouts = {"connect_timeout": 60, "login_timeout": 30, "response_timeout": 300}
        yield ConnectionOptions(addresses, Credentials(0, "00" * 32), **timeouts)


async def receive_report_numbers(session):
    """Closes `session`, and returns the partition and number of each queued report."""
    await session.close()
    events = [event async for event in session]
    return [(it.symbol, it.number) for it in events if isinstance(it, messages.Report)]


@pytest.mark.parametrize("cut_index", range(4))
async def test_delivers_exactly_the_reports_after_the_opening_wherever_the_login_is_cut(
    cut_index, monkeypatch
):
    monkeypatch.setattr(failover, "_START_TIMEOUT", 30)
    gateway = ReplayingGateway(cut_index)
    async with start_gateway(gateway) as options, Session(options, skips_replay=True) as session:
        gateway.report_counts = [OLD_REPORT_COUNT + 1] * 2
        gateway.writers[0].close()

        first_report = await receive_matching(session, messages.Report)
        await receive_matching(session, messages.Report)

        assert (first_report.symbol, first_report.number) == ("*0", OLD_REPORT_COUNT + 1)
        assert await receive_report_numbers(session) == []
        assert list(session.get_position().last_report_numbers) == gateway.report_counts


async def test_sends_no_request_to_a_partition_before_its_start():
    gateway = ReplayingGateway(available_partitions=[1])
    async with start_gateway(gateway) as options, Session(options, skips_replay=True) as session:
        outcomes = [await session.cancel_order(symbol, Side.BUY, 1) for symbol in ("*0", "*1")]

    assert list(map(type, outcomes)) == [messages.Refused, messages.Invalid]
    assert [request.symbol for request in gateway.requests] == ["*1"]


@pytest.mark.parametrize("skips_replay", [False, True])
async def test_saves_that_a_partition_has_not_started(skips_replay):
    gateway = ReplayingGateway(available_partitions=[1])
    async with start_gateway(gateway) as options:
        async with Session(options, skips_replay=True) as session:
            position = session.get_position()
        gateway.available_partitions, gateway.report_counts[1] = (0, 1), OLD_REPORT_COUNT + 1

        async with Session(options, position=position, skips_replay=skips_replay) as session:
            actual = await receive_report_numbers(session)

    assert actual == [("*1", OLD_REPORT_COUNT + 1)]


async def test_saves_no_epoch_that_the_venue_has_refused():
    gateway = MockGateway()
    refusal = messages.Logout(value=0, reason=messages.LogoutReason.INVALID_EPOCH, text="")
    gateway.list_answers = lambda *_: [refusal]
    async with start_gateway(gateway) as options:
        session = Session(options)
        with pytest.raises(LoggedOutError):
            await session.__aenter__()

    assert session.get_position().login_epoch == 0


async def test_paces_a_replay_by_a_handler_that_awaits(monkeypatch):
    monkeypatch.setattr(failover, "_MAX_QUEUED_EVENTS", 200)
    monkeypatch.setattr(failover, "BACKLOG_LENGTH", 100)
    async with start_session() as (gateway, session):
        reports = (encode_message(create_report(number, 1)) for number in range(1, 1001))
        gateway.writers[0].write(b"".join(reports))

        numbers = []
        while len(numbers) < 1000:
            numbers.append((await session.receive_event()).number)
            await asyncio.sleep(0)

    assert numbers == list(range(1, 1001))


def test_reconnects_below_the_epoch_of_any_later_program():
    ledger = Ledger(SessionPosition(), False)
    ledger.begin_login()
    first_epoch, ledger.has_attached = ledger.login_epoch, True
    time.sleep(0.001)

    ledger.begin_login()

    assert ledger.login_epoch == first_epoch + 1


def test_starts_above_the_reconnects_of_a_program_whose_clock_was_ahead():
    ledger = Ledger(SessionPosition(login_epoch=2**60))

    ledger.begin_login()

    assert ledger.login_epoch == 2**60 + 1001
