"""Converts between the names of instruments and their eight-byte keys."""

import re
from collections.abc import Iterable

_KEY_LENGTH = 8
_LONG_NAME = re.compile(r"[A-Za-z0-9][-A-Za-z0-9 !#$%&()*+./:=^_~]{8,31}(?<! )")
_KEY_TEXT = re.compile(r"#[89a-f][0-9a-f]{15}")
# Of two names with one key, it has the venue's, or else the first.
_long_names: dict[bytes, str] = {}
colliding_names: set[str] = set()
"""The long names whose key this process has also computed from another."""


def compute_hash(data: bytes) -> int:
    """Returns the 64-bit FNV-1a hash of `data`."""
    fnv_hash = 0xCBF29CE484222325
    for byte in data:
        fnv_hash = (fnv_hash ^ byte) * 0x100000001B3 % 2**64
    return fnv_hash


def encode_symbol(symbol: str) -> bytes:
    """Returns the key of `symbol`, and remembers a long name. Raises `ValueError` if invalid."""
    if len(symbol) <= _KEY_LENGTH and symbol[:1].isascii():
        return symbol.encode("latin-1").ljust(_KEY_LENGTH, b"\0")
    if _KEY_TEXT.fullmatch(symbol):
        return bytes.fromhex(symbol[1:])
    if not _LONG_NAME.fullmatch(symbol):
        raise ValueError(f"{symbol!r} is not a valid symbol")
    name_hash, product_hash = (compute_hash(it.encode()) for it in (symbol, symbol.split(" ")[0]))
    number = name_hash & ~0xFFFFFF | product_hash & 0xFFFF3F | 0x80
    key = number.to_bytes(_KEY_LENGTH, "little")
    if (known_name := _long_names.setdefault(key, symbol)) != symbol:
        colliding_names.update((known_name, symbol))
    return key


def record_listed_name(name: str) -> None:
    """Makes `decode_symbol` return `name`, which the venue has sent, for its key."""
    if is_long_name(name):
        _long_names[encode_symbol(name)] = name


def check_distinct_keys(symbols: Iterable[str]) -> None:
    """Raises `ValueError` if two different `symbols` that were encoded have the same key."""
    names: dict[bytes, str] = {}
    for name in colliding_names.intersection(symbols) if colliding_names else ():
        if (other_name := names.setdefault(encode_symbol(name), name)) != name:
            raise ValueError(f"{name!r} has the same key as {other_name!r}")


def decode_symbol(key: bytes) -> str:
    """Returns the name of `key`, or `#` and its hexadecimal digits if that is long and unknown."""
    if key[0] & 0x80:
        return _long_names.get(key) or f"#{key.hex()}"
    return key.rstrip(b"\0").decode("latin-1")


def is_long_name(symbol: str) -> bool:
    """Returns whether the key of `symbol` is a hash, which another name can have too."""
    return len(symbol) > _KEY_LENGTH and symbol[0] != "#"


def is_key_text(symbol: str) -> bool:
    """Returns whether `symbol` is the result of `decode_symbol` for an unknown name."""
    return len(symbol) > _KEY_LENGTH and symbol[0] == "#"
