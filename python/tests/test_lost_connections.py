"""A first request with `skips_replay`, whose connection to a real gateway ends at each message."""

import asyncio
import itertools
from contextlib import asynccontextmanager, closing, suppress

import pytest
from conftest import EXECUTABLE, SETTINGS, Venue
from test_positions import receive_report_numbers

from lotus_exchange import Session, Side, messages
from lotus_exchange.codec import encode_message, take_message

OLD_REPORT_COUNT = 2
CUT_CLASSES = (messages.LoginAccepted, messages.ReplayComplete, messages.Accepted)
# The order gets its outcome on a later connection in each case, after none to two earlier cuts.
CUT_SEQUENCES = [
    (*earlier, messages.Accepted)
    for count in range(3)
    for earlier in itertools.combinations(CUT_CLASSES[:2], count)
]


@pytest.fixture(scope="module")
def plain_venue(tmp_path_factory):
    venue = Venue(tmp_path_factory.mktemp("plain") / "cluster")
    venue.ca_file = None
    settings = (f"--set={setting}" for setting in SETTINGS if "tls" not in setting)
    with venue.run_cluster("--nodes=3", "--partitions=1", *settings):
        for _ in range(OLD_REPORT_COUNT):
            venue.run_command("order", "new", "buy", "AAPL", "1", "1", "--session=1")
        yield venue


class Proxy:
    """Ends a connection in place of the next message of each of `cut_classes`, in turn."""

    def __init__(self, address, cut_classes):
        self.address, self.cut_classes = address, list(cut_classes)
        self.report_numbers, self.start_number = [], None

    def forwards_message(self, message):
        if self.cut_classes and isinstance(message, self.cut_classes[0]):
            self.cut_classes.pop(0)
            return False
        if isinstance(message, messages.ReplayComplete) and self.start_number is None:
            self.start_number = message.last_report_number
        if isinstance(message, messages.Report):
            self.report_numbers.append(message.number)
        return True

    async def forward_messages(self, reader, writer):
        buffer = bytearray()
        with closing(writer), suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                buffer += data
                while message := take_message(buffer):
                    if not self.forwards_message(message):
                        return
                    # The list would let the client bypass this proxy.
                    if not isinstance(message, messages.GatewayList):
                        writer.write(encode_message(message))

    async def serve_connection(self, reader, writer):
        gateway_reader, gateway_writer = await asyncio.open_connection(*self.address.split(":"))

        async def forward_requests():
            with closing(gateway_writer), suppress(ConnectionError):
                while data := await reader.read(1 << 16):
                    gateway_writer.write(data)

        await asyncio.gather(forward_requests(), self.forward_messages(gateway_reader, writer))


@asynccontextmanager
async def start_proxy(venue, cut_classes):
    """Yields a proxy's address, and then checks that it has carried only the new order's report."""
    proxy = Proxy(venue.list_addresses("order")[0], cut_classes)
    with closing(await asyncio.start_server(proxy.serve_connection, "127.0.0.1")) as server:
        yield f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
    assert proxy.cut_classes == []
    assert proxy.start_number >= OLD_REPORT_COUNT
    # No earlier report was replayed, so none could have expired either.
    assert proxy.report_numbers == [proxy.start_number + 1]


@pytest.mark.parametrize("cut_classes", CUT_SEQUENCES)
async def test_settles_a_sessions_first_order_without_an_earlier_report(plain_venue, cut_classes):
    async with start_proxy(plain_venue, cut_classes) as address:
        options = plain_venue.create_options(1, addresses=[address])
        async with Session(options, skips_replay=True, cancel_on_disconnect=False) as session:
            outcome = await session.enter_order("AAPL", Side.BUY, quantity=1, price=10_000)

            assert isinstance(outcome, messages.Accepted)
            assert await receive_report_numbers(session) == [("AAPL", outcome.number)]


@pytest.mark.parametrize("cut_classes", CUT_SEQUENCES)
async def test_settles_the_order_of_a_command_without_an_earlier_report(plain_venue, cut_classes):
    async with start_proxy(plain_venue, cut_classes) as address:
        process = await asyncio.create_subprocess_exec(
            *(EXECUTABLE, "order", "new", "buy", "AAPL", "1", "1", "--session=1"),
            f"--address={address}",
            env={"LOTUS_SECRET": plain_venue.get_credentials(1).secret},
        )

        assert await process.wait() == 0
