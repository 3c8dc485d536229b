"""Prices and partitions."""

import re

from .symbols import compute_hash, encode_symbol


def parse_price(text: str) -> int:
    """Converts decimal text such as "101.25" to a price, which is in units of 0.0001."""
    match = re.fullmatch(r"([0-9]+)(?:\.([0-9]{1,4})0*)?", text.strip())
    if match is None:
        raise ValueError(f"{text!r} is not a price with at most 4 decimals")
    return int(match[1] + (match[2] or "").ljust(4, "0"))


def format_price(price: int) -> str:
    """Converts a price to decimal text with 2 to 4 decimals."""
    whole, fraction = divmod(abs(price), 10_000)
    return f"{'-' if price < 0 else ''}{whole}." + f"{fraction:04}".rstrip("0").ljust(2, "0")


def get_partition(symbol: str, partition_count: int) -> int:
    """Returns the partition of `symbol`, which can be the wildcard `*N` of partition N."""
    if re.fullmatch(r"\*(0|[1-9][0-9]*)", symbol) and int(symbol[1:]) < 2**16:
        return int(symbol[1:]) % partition_count
    key = encode_symbol(symbol)
    fnv_hash = compute_hash(key[:3] + bytes(5) if key[0] & 0x80 else key)
    return (fnv_hash ^ fnv_hash >> 32) % 2**32 % partition_count
