"""Holds a connection's messages until the long names of their keys are known.

It also has the venue check each long name that a session trades, because two can have one key.
"""

import dataclasses
import math
import time
from collections import deque
from collections.abc import Callable, Iterable

from .codec import Message
from .messages import InstrumentName, NameRequest
from .symbols import (
    colliding_names,
    compute_hash,
    decode_symbol,
    encode_symbol,
    is_key_text,
    is_long_name,
    record_listed_name,
)

# A node without a name may have been lagging, so the request is repeated after this many seconds.
_EMPTY_ANSWER_LIFETIME = 1.0


class NameResolver:
    """A queue that keeps the order of the messages, and asks for each unknown name."""

    def __init__(self, send_request: Callable[[NameRequest], None]) -> None:
        self._send_request = send_request
        self._held_messages: deque[Message] = deque()
        # When each requested key's answer expires. It is infinite until the answer arrives.
        self._expiry_times: dict[str, float] = {}
        self._stated_names: set[str] = set()
        self.confirmed_names: set[str] = set()
        """The names that the venue has answered with. A session's connections share them."""

    def take_statements(self, symbols: Iterable[str]) -> list[NameRequest]:
        """Returns the messages that must precede a request for `symbols`."""
        requests = [
            NameRequest(symbol=name, name_hash=compute_hash(name.encode()))
            for name in dict.fromkeys(filter(is_long_name, symbols))
            # The gateway keeps only the last statement for a key.
            if name in colliding_names
            or not (name in self.confirmed_names or name in self._stated_names)
        ]
        # This detects a collision, and fails for an invalid name before any is recorded.
        for request in requests:
            encode_symbol(request.symbol)
        self._stated_names.update(request.symbol for request in requests)
        return requests

    def has_messages(self) -> bool:
        """Returns whether any message is held."""
        return bool(self._held_messages)

    def hold_message(self, message: Message) -> bool:
        """Takes `message` if it is an answer or must wait for one. Returns whether it did."""
        symbol = getattr(message, "symbol", "")
        if isinstance(message, InstrumentName):
            record_listed_name(message.name)
            self.confirmed_names.add(message.name)
            key_text = f"#{encode_symbol(symbol).hex()}"
            self._expiry_times[key_text] = time.monotonic() + _EMPTY_ANSWER_LIFETIME
            return True
        if not is_key_text(symbol) and not self._held_messages:
            return False
        if is_key_text(symbol) and self._expiry_times.get(symbol, -math.inf) <= time.monotonic():
            self._expiry_times[symbol] = math.inf
            self._send_request(NameRequest(symbol=symbol))
        self._held_messages.append(message)
        return True

    def take_message(self, is_final: bool = False) -> Message | None:
        """Returns the next message, unless it waits for an answer that can still arrive."""
        if not self._held_messages:
            return None
        symbol = getattr(self._held_messages[0], "symbol", "")
        if not is_key_text(symbol):
            return self._held_messages.popleft()
        if self._expiry_times[symbol] == math.inf and not is_final:
            return None
        changes = {"symbol": decode_symbol(encode_symbol(symbol))}
        return dataclasses.replace(self._held_messages.popleft(), **changes)  # type: ignore[arg-type]
