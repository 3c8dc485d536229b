"""Receives an ITCH channel with third-party software, on commands from standard input.

Nasdaq's `nasdaq-protocols` speaks SoupBinTCP, and `itch-book` builds the books. MoldUDP64 has no
packaged client, so a minimal one is here. Each command is a JSON array and gets one JSON line.
"""

import asyncio
import datetime
import itertools
import json
import random
import socket
import struct
import sys
import tempfile
from pathlib import Path

import itch_book
from nasdaq_protocols import soup

MOLD_HEADER = struct.Struct(">10sQH")
END_OF_SESSION = 0xFFFF
LOSS_PROBABILITY = 0.5
DEPTH = 50
TIMEOUT_SECONDS = 60


def parse_address(text):
    host, port = text.split(":")
    return host, int(port)


class SoupStream:
    """Reads one session, and resumes at the next address when a connection ends."""

    def __init__(self, login, addresses, session, first_sequence):
        self.messages, self.connection_count = {}, 0
        self.next_sequence = first_sequence
        self.task = asyncio.create_task(self.receive_messages(login, addresses, session))

    async def handle_message(self, message):
        if isinstance(message, soup.SequencedData):
            self.messages[self.next_sequence] = bytes(message.data)
            self.next_sequence += 1

    async def receive_messages(self, login, addresses, session):
        for address in itertools.cycle(map(parse_address, addresses)):
            try:
                connection = await soup.connect_async(
                    address, *login, session, self.next_sequence, self.handle_message
                )
            except ConnectionError:
                await asyncio.sleep(0.05)
                continue
            self.connection_count += 1
            while not connection.is_closed():
                await asyncio.sleep(0.05)
            if session.startswith("G"):
                return


class MoldStream(asyncio.DatagramProtocol):
    """Merges the lines of one session, and discards a share of all datagrams."""

    def __init__(self, session, lines):
        self.session, self.messages, self.senders = session.encode(), {}, []
        self.next_sequence, self.live_sequence, self.request_count = 1, 1, 0
        self.has_ended, self.random = False, random.Random(1)
        self.task = asyncio.create_task(self.request_gaps(lines))

    def datagram_received(self, datagram, source):
        session, sequence, count = MOLD_HEADER.unpack_from(datagram)
        if session != self.session:
            return
        self.has_ended |= count == END_OF_SESSION
        count %= END_OF_SESSION
        if count > 0 and self.random.random() < LOSS_PROBABILITY:
            return
        self.senders.append(source)
        self.live_sequence = max(self.live_sequence, sequence + count)
        offset = MOLD_HEADER.size
        for number in range(sequence, sequence + count):
            (length,) = struct.unpack_from(">H", datagram, offset)
            message = datagram[offset + 2 : offset + 2 + length]
            if self.messages.setdefault(number, message) != message:
                sys.exit(f"the lines differ at message {number}")
            offset += 2 + length
        while self.next_sequence in self.messages:
            self.next_sequence += 1

    async def open_socket(self, address):
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        if address[0].startswith("239."):
            udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            membership = socket.inet_aton(address[0]) + socket.inet_aton("127.0.0.1")
            udp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, membership)
        udp_socket.bind(address)
        loop = asyncio.get_running_loop()
        return (await loop.create_datagram_endpoint(lambda: self, sock=udp_socket))[0]

    async def request_gaps(self, lines):
        addresses = [*map(parse_address, lines), ("127.0.0.1", 0)]
        transports = [await self.open_socket(address) for address in addresses]
        while True:
            await asyncio.sleep(0.005)
            if self.next_sequence < self.live_sequence:
                request = MOLD_HEADER.pack(self.session, self.next_sequence, 1000)
                transports[-1].sendto(request, self.senders[-1])
                self.request_count += 1


def build_books(path):
    """Returns what itch-book computes from an ITCH file."""
    feed = itch_book.open(path, date=datetime.date(2027, 1, 4), price_type="fixed")
    tables = ("depth", "symbols", "trades", "noii", "halts", "system_events")
    [batch] = feed.batches(tables=tables, depth=DEPTH)
    last_rows = {locate: row for row, locate in enumerate(batch.depth["locate"])}

    def list_levels(side, row):
        levels = [
            [int(batch.depth[f"{side}_{name}_{index:02}"][row]) for name in ("px", "sz", "ct")]
            for index in range(DEPTH)
        ]
        return [level for level in levels if level[2] > 0]

    def list_rows(table, *names):
        rows = zip(*(table[name].astype(str) for name in names), strict=True)
        return [" ".join(row) for row in rows]

    return {
        "levels": {
            str(symbol): [list_levels(side, last_rows[locate]) for side in ("bid", "ask")]
            for locate, symbol in zip(batch.symbols["locate"], batch.symbols["symbol"], strict=True)
        },
        "statistics": feed.stats,
        "trades": list_rows(batch.trades, "kind", "size", "price"),
        "imbalances": list_rows(
            batch.noii, "cross_type", "paired", "direction", "imbalance", "ref_px"
        ),
        "trading_states": "".join(list_rows(batch.halts, "state")),
        "system_events": "".join(list_rows(batch.system_events, "event")),
    }


class Commands:
    def __init__(self):
        self.streams, self.snapshot, self.login = {}, [], None

    async def start_streams(self, login, addresses, session, lines):
        self.login = login
        self.streams["soup"] = SoupStream(login, addresses, session, 1)
        self.streams["mold"] = MoldStream(session, lines)
        while not self.streams["soup"].messages:
            await asyncio.sleep(0.01)

    async def join_from_snapshot(self, addresses, session):
        glimpse = SoupStream(self.login, addresses, "G" + session[1:5], 1)
        await glimpse.task
        *self.snapshot, end = glimpse.messages.values()
        assert (end[:1], len(end)) == (b"G", 21), end
        self.streams["snapshot"] = SoupStream(self.login, addresses, session, int(end[1:]))
        return len(self.snapshot)

    async def build_stream_books(self, name, system_events):
        """Builds the books from the stream up to the last of `system_events`."""
        stream = self.streams[name]
        with tempfile.TemporaryDirectory() as directory:
            messages = list(self.snapshot) if name == "snapshot" else []
            while not stream.messages:
                await asyncio.sleep(0.01)
            for sequence in itertools.count(min(stream.messages) if messages else 1):
                while sequence >= stream.next_sequence:
                    await asyncio.sleep(0.01)
                messages.append(stream.messages[sequence])
                if (
                    bytes(item[11] for item in messages if item[:1] == b"S")
                    == system_events.encode()
                ):
                    break
            path = Path(directory, "stream.itch")
            path.write_bytes(b"".join(struct.pack(">H", len(item)) + item for item in messages))
            return build_books(str(path))

    async def build_file_books(self, path):
        return build_books(path)

    async def count_recoveries(self):
        mold = self.streams["mold"]
        while not mold.has_ended:
            await asyncio.sleep(0.01)
        return {
            "soup_connections": self.streams["soup"].connection_count,
            "mold_requests": mold.request_count,
            "mold_senders": len(set(mold.senders)),
        }


async def run_commands():
    commands = Commands()
    while line := await asyncio.to_thread(sys.stdin.readline):
        name, *arguments = json.loads(line)
        result = await asyncio.wait_for(getattr(commands, name)(*arguments), TIMEOUT_SECONDS)
        print(json.dumps(result, default=str), flush=True)


asyncio.run(run_commands())
