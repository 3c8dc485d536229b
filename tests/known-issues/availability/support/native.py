"""Minimal clients of the native protocol, SoupBinTCP and FIX, which keep the raw messages."""

import base64
import datetime
import hashlib
import select
import socket
import struct
import time

from .cluster import get_partition, get_secret

SCHEMA_ID = 19544
LOGIN_ACCEPTED, REPLAY_COMPLETE, REFUSED, INVALID, LOGOUT, REPORTS_EXPIRED = (
    101,
    102,
    103,
    105,
    107,
    108,
)
ACCEPTED, REPLACED, CANCELED, EXECUTED, REJECTED = 111, 112, 113, 114, 115
REPORT_TEMPLATES = (111, 112, 113, 114, 115, 117, 118)
BUY, SELL = 1, 2
DAY, IMMEDIATE_OR_CANCEL, FILL_OR_KILL, GOOD_TILL_CANCEL = 1, 2, 3, 4
NO_PRICE = 2**64 - 1


def encode_frame(template, layout, *values, group=b""):
    block = struct.pack("<" + layout, *values)
    return (
        struct.pack("<5H", 10 + len(block) + len(group), len(block), template, SCHEMA_ID, 1)
        + block
        + group
    )


class Connection:
    """`frames` has (template, body) of every received frame."""

    def __init__(self, address):
        self.socket = socket.create_connection(address)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.buffer, self.frames, self.is_closed = b"", [], False

    def send_bytes(self, data):
        try:
            self.socket.sendall(data)
        except OSError:
            self.is_closed = True

    def receive_input(self, timeout):
        if self.is_closed or not select.select([self.socket], [], [], timeout)[0]:
            return False
        try:
            data = self.socket.recv(1 << 20)
        except OSError:
            data = b""
        self.is_closed = not data
        self.buffer += data
        self.parse_frames()
        return bool(data)

    def parse_frames(self):
        offset = 0
        while len(self.buffer) - offset >= 10:
            length, _, template = struct.unpack_from("<3H", self.buffer, offset)
            if len(self.buffer) - offset < length:
                break
            self.frames.append((template, self.buffer[offset + 10 : offset + length]))
            offset += length
        self.buffer = self.buffer[offset:]

    def receive_until(self, condition, timeout=10):
        deadline = time.monotonic() + timeout
        while not condition() and not self.is_closed and time.monotonic() < deadline:
            self.receive_input(0.05)
        return condition()

    def list_frames(self, *templates):
        return [frame for frame in self.frames if frame[0] in templates]

    def close(self):
        self.socket.close()
        self.is_closed = True


class OrderConnection(Connection):
    def __init__(
        self,
        cluster,
        session,
        node=0,
        version=1,
        cancel_on_disconnect=False,
        positions=None,
        secret=None,
    ):
        super().__init__(cluster.get_address("order", node))
        self.request_id, positions = time.time_ns() // 1000, positions or {}
        group = struct.pack("<HH", 11, len(positions))
        group += b"".join(
            struct.pack("<HQB", partition, number, 0) for partition, number in positions.items()
        )
        self.send_bytes(
            encode_frame(
                1,
                "HI32sQB",
                version,
                session,
                bytes.fromhex(secret or get_secret(session)),
                self.request_id,
                cancel_on_disconnect,
                group=group,
            )
        )
        self.receive_until(lambda: self.frames)
        self.is_accepted = bool(self.list_frames(LOGIN_ACCEPTED))
        if self.is_accepted:
            self.partition_count = struct.unpack_from("<H", self.frames[0][1], 24)[0]

    def wait_for_replay(self, timeout=20):
        return self.is_accepted and self.receive_until(
            lambda: len(self.list_frames(REPLAY_COMPLETE)) == self.partition_count, timeout
        )

    def encode_request(self, template, layout, symbol, *values):
        self.request_id += 1
        return encode_frame(template, "Q8sQ" + layout, self.request_id, symbol.encode(), 0, *values)

    def encode_order(
        self,
        symbol,
        order_id,
        side,
        quantity,
        price,
        time_in_force=DAY,
        display_quantity=0,
        is_post_only=False,
        self_trade_prevention=0,
    ):
        return self.encode_request(
            2,
            "QQQBBIBB",
            symbol,
            order_id,
            price,
            quantity,
            side,
            time_in_force,
            display_quantity,
            is_post_only,
            self_trade_prevention,
        )

    def send_order(self, *arguments, **options):
        self.send_bytes(self.encode_order(*arguments, **options))

    def index_reports(self):
        """Returns the reports by (partition, number)."""
        return {
            (get_frame_partition(body, self.partition_count), int.from_bytes(body[:8], "little")): (
                template,
                body,
            )
            for template, body in self.list_frames(*REPORT_TEMPLATES)
        }


def get_frame_partition(body, partition_count):
    symbol = body[16:24].rstrip(b"\0").decode()
    return (
        int(symbol[1:]) % partition_count
        if symbol.startswith("*")
        else get_partition(symbol, partition_count)
    )


class FeedConnection(Connection):
    def __init__(self, cluster, session, node=0, is_drop_copy=False, version=1):
        super().__init__(cluster.get_address("feed", node))
        self.send_bytes(
            encode_frame(
                31 if is_drop_copy else 21,
                "HI32s",
                version,
                session,
                bytes.fromhex(get_secret(session)),
            )
        )
        self.receive_until(lambda: self.frames)

    def subscribe_to_channel(self, partition, from_number, count=0):
        self.send_bytes(encode_frame(22, "QQH", from_number, count, partition))


class SoupConnection(Connection):
    """`frames` has (packet type, payload)."""

    def __init__(self, cluster, session, name, node=0, sequence=1):
        super().__init__(cluster.get_address("itch", node))
        digest = hashlib.sha256(b"SoupBinTCP" + bytes.fromhex(get_secret(session))).digest()
        body = (
            b"L"
            + f"{session:<6}".encode()
            + base64.b32encode(digest)[:10]
            + f"{name:>10}{sequence:>20}".encode()
        )
        self.send_bytes(struct.pack(">H", len(body)) + body)

    def parse_frames(self):
        offset = 0
        while len(self.buffer) - offset >= 2 + (
            length := int.from_bytes(self.buffer[offset : offset + 2], "big")
        ):
            self.frames.append(
                (chr(self.buffer[offset + 2]), self.buffer[offset + 3 : offset + 2 + length])
            )
            offset += 2 + length
        self.buffer = self.buffer[offset:]


class FixConnection(Connection):
    """`frames` has (message type, fields by tag)."""

    def __init__(
        self, cluster, session, node=0, next_number=1, is_confirming=True, logon_fields=None
    ):
        super().__init__(cluster.get_address("fix", node))
        self.session, self.next_number, self.is_confirming = session, next_number, is_confirming
        self.send_message(
            "A", {98: 0, 108: 30, 554: get_secret(session), 9001: "N"} | (logon_fields or {})
        )
        self.receive_until(lambda: self.frames)

    def send_message(self, message_type, fields, number=None):
        now = datetime.datetime.now(datetime.UTC).strftime("%Y%m%d-%H:%M:%S.%f")[:-3]
        header = {
            35: message_type,
            49: self.session,
            56: "LOTUS",
            34: number or self.next_number,
            52: now,
        }
        if number:
            header |= {43: "Y", 122: now}
        else:
            self.next_number += 1
        body = "".join(f"{tag}={value}\x01" for tag, value in (header | fields).items())
        data = f"8=FIX.4.4\x019={len(body)}\x01{body}".encode()
        self.send_bytes(data + f"10={sum(data) % 256:03}\x01".encode())

    def parse_frames(self):
        while 0 <= (index := self.buffer.find(b"\x0110=")) <= len(self.buffer) - 8:
            text, self.buffer = self.buffer[:index].decode(), self.buffer[index + 8 :]
            fields = {
                int(tag): value
                for tag, value in (field.split("=", 1) for field in text.split("\x01"))
            }
            self.frames.append((fields[35], fields))
            if fields[35] == "1" and self.is_confirming:
                self.send_message("0", {112: fields[112]})
            elif fields[35] == "2":
                self.send_message("4", {123: "Y", 36: self.next_number}, number=int(fields[7]))
