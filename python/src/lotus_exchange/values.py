"""Prices and partitions."""

import re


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
    if re.fullmatch(r"\*(0|[1-9][0-9]*)", symbol):
        return int(symbol[1:]) % partition_count
    fnv_hash = 0xCBF29CE484222325
    for byte in symbol.encode("latin-1").ljust(8, b"\0"):
        fnv_hash = (fnv_hash ^ byte) * 0x100000001B3 % 2**64
    return (fnv_hash ^ fnv_hash >> 32) % 2**32 % partition_count
