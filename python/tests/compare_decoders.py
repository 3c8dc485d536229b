"""Compares this client's codec with another decoder, and prints the number of distinct templates.

Each input line has a frame in hexadecimal and the other decoder's Rust `Debug` text.
"""

import json
import re
import struct
import sys
from enum import Enum

from lotus_exchange.codec import encode_message, take_message
from lotus_exchange.fields import Layout
from lotus_exchange.symbols import encode_symbol


def list_wire_values(block):
    layout = Layout(type(block))
    for field in layout.fields:
        match getattr(block, field.name):
            case None:
                yield field.name, field.scalar.null_value
            case str(value) if field.name == "symbol":
                yield field.name, list(encode_symbol(value))
            case str(value):
                yield field.name, list(struct.pack(field.scalar.format, value.encode("latin-1")))
            case bytes(value):
                yield field.name, list(value)
            case int(value) if field.is_wide_integer:
                yield field.name, list(field.encode_value(value))
            case Enum(value=value) | int(value):
                yield field.name, value
    for name in layout.groups:
        for entry in getattr(block, name):
            yield from list_wire_values(entry)
    for name in layout.text_names:
        yield name, list(getattr(block, name).encode())


def compare_line(line):
    frame, name, description = line.replace("\n", " ").split(" ", 2)
    pairs = re.findall(r"(\w+): (?:\w+\()?(\d+|\[.*?\])", description)
    expected = name, [(field, json.loads(value)) for field, value in pairs]
    message = take_message(bytearray.fromhex(frame))
    actual = type(message).__name__, list(list_wire_values(message))
    assert actual == expected, f"the decoders disagree: {actual} and {expected}"
    assert encode_message(message).hex() == frame, f"{message} does not encode to {frame}"
    return name


if __name__ == "__main__":
    print(len(set(map(compare_line, sys.stdin.readlines()))))
