"""Encodes and decodes frames. The layouts come from the generated message classes."""

import struct
from collections.abc import Iterable
from io import BytesIO
from typing import get_args

from .errors import ProtocolError
from .fields import Layout
from .messages import (
    PROTOCOL_VERSION,
    SCHEMA_ID,
    ClientMessage,
    MassQuote,
    MassQuoteEntry,
    ServerMessage,
)

Message = ClientMessage | ServerMessage

_LENGTH = struct.Struct("<H")
_HEADER = struct.Struct("<5H")
_GROUP_HEADER = struct.Struct("<2H")
_MAX_FRAME_LENGTH = 32768
_LAYOUTS = {message_class.TEMPLATE_ID: Layout(message_class) for message_class in get_args(Message)}


class EncodedEntries(tuple[MassQuoteEntry, ...]):
    """The entries of a mass quote with their bytes, so that encoding it later takes no time."""

    def __init__(self, _: Iterable[MassQuoteEntry]) -> None:
        self.blocks = _encode_blocks(_LAYOUTS[MassQuote.TEMPLATE_ID].groups["entries"], self)


def _encode_blocks(layout: Layout, entries: Iterable[object]) -> bytes:
    return b"".join(map(layout.encode_block, entries))


def encode_message(message: Message) -> bytes:
    """Returns the frame of `message`. Raises `ValueError` if a value does not fit its field."""
    layout = _LAYOUTS[message.TEMPLATE_ID]
    body = layout.encode_block(message)
    for name, entry_layout in layout.groups.items():
        entries = getattr(message, name)
        body += _GROUP_HEADER.pack(entry_layout.struct.size, len(entries))
        is_encoded = isinstance(entries, EncodedEntries)
        body += entries.blocks if is_encoded else _encode_blocks(entry_layout, entries)
    for name in layout.text_names:
        text = getattr(message, name).encode()
        body += _LENGTH.pack(len(text)) + text
    lengths = _HEADER.size + len(body), layout.struct.size
    return _HEADER.pack(*lengths, message.TEMPLATE_ID, SCHEMA_ID, PROTOCOL_VERSION) + body


def take_frame(buffer: bytearray) -> bytearray | None:
    """Removes and returns the first frame of `buffer`, or returns `None` if it is incomplete."""
    if len(buffer) < _LENGTH.size:
        return None
    (frame_length,) = _LENGTH.unpack_from(buffer)
    if not _HEADER.size <= frame_length <= _MAX_FRAME_LENGTH:
        raise ProtocolError(f"the frame length {frame_length} is out of range")
    if len(buffer) < frame_length:
        return None
    frame = buffer[:frame_length]
    del buffer[:frame_length]
    return frame


def get_template_id(frame: bytearray) -> int:
    """Returns the `TEMPLATE_ID` of the message in `frame`, without decoding it."""
    return int(_HEADER.unpack_from(frame)[2])


def take_message(buffer: bytearray) -> Message | None:
    """Removes and decodes the first frame of `buffer`, or returns `None` if it is incomplete."""
    frame = take_frame(buffer)
    return None if frame is None else decode_message(frame)


def decode_message(frame: bytearray) -> Message:
    """Returns the message in `frame`. Raises `ProtocolError` if it is malformed."""
    try:
        return _decode_frame(BytesIO(frame))
    except (struct.error, ValueError) as error:
        raise ProtocolError(f"malformed frame: {error}") from error


def _decode_frame(frame: BytesIO) -> Message:
    def read_bytes(count: int) -> bytes:
        if len(data := frame.read(count)) < count:
            raise ValueError(f"expected {count} more bytes, but {len(data)} remain")
        return data

    _, block_length, template_id, schema_id, _ = _HEADER.unpack(read_bytes(_HEADER.size))
    if schema_id != SCHEMA_ID or template_id not in _LAYOUTS:
        raise ValueError(f"unknown template {template_id} of schema {schema_id}")
    layout = _LAYOUTS[template_id]
    values = layout.decode_block(read_bytes(block_length))
    for name, entry_layout in layout.groups.items():
        entry_length, entry_count = _GROUP_HEADER.unpack(read_bytes(_GROUP_HEADER.size))
        entries = (entry_layout.decode_block(read_bytes(entry_length)) for _ in range(entry_count))
        values[name] = tuple(entry_layout.block_class(**entry) for entry in entries)
    for name in layout.text_names:
        values[name] = read_bytes(*_LENGTH.unpack(read_bytes(_LENGTH.size))).decode()
    message: Message = layout.block_class(**values)
    return message
