"""One connection to a node: options, framing, heartbeats and failure detection."""

import asyncio
import ipaddress
import os
import random
import ssl
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from typing import Self, TypeVar

from .codec import (
    Message,
    decode_message,
    encode_message,
    get_template_id,
    take_frame,
    take_message,
)
from .errors import LoggedOutError, ProtocolError
from .messages import (
    ChannelInfoEntry,
    GatewayList,
    GatewayListEntry,
    Heartbeat,
    HeartbeatRequest,
    Logout,
    LogoutReason,
    MoveRequest,
)
from .names import NameResolver
from .stream import Stream

ExpectedMessage = TypeVar("ExpectedMessage")

_TIMEOUT_STEP_COUNT = 4
_TEMPORARY_REASONS = {LogoutReason.IDLE_TIMEOUT, LogoutReason.SLOW_CONSUMER, LogoutReason.MOVE}
# These concern the connection itself, and so pass deferred messages.
_CONTROL_TEMPLATE_IDS = {kind.TEMPLATE_ID for kind in (GatewayList, Heartbeat, Logout, MoveRequest)}
_MAX_DEFERRED_BYTES = 256 << 20
# The number of deferred messages that are decoded between two reads.
_DEFERRED_BATCH_LENGTH = 1024
_DEFERRAL_POLL_INTERVAL = 0.01


@dataclass(frozen=True)
class Credentials:
    """A session id and its secret of 64 hexadecimal digits."""

    session: int
    secret: str = field(repr=False)

    def __post_init__(self) -> None:
        try:
            is_valid = len(self.get_secret_bytes()) == 32
        except ValueError:
            is_valid = False
        if not is_valid:
            raise ValueError("a secret must be 64 hexadecimal digits")

    def get_secret_bytes(self) -> bytes:
        """Returns the secret as a login carries it."""
        return bytes.fromhex(self.secret)


@dataclass(frozen=True)
class ConnectionOptions:
    """Where and how to log in. Times are in seconds."""

    addresses: Sequence[str]
    """`HOST:PORT` of order ports for a session, or of feed ports for a subscriber."""
    credentials: Credentials
    ca_file: str | os.PathLike[str] | None = None
    """Turns TLS on, trusting only the authorities in this PEM file."""
    is_private_network: bool = False
    """Allows connections beyond loopback without TLS."""
    connect_timeout: float = 10.0
    """How long a call waits for a login at any node."""
    login_timeout: float = 0.5
    """How long one node gets for a connection and login."""
    response_timeout: float = 0.2
    """How long a node may leave a heartbeat unanswered. Raise it on a slow network."""

    def __post_init__(self) -> None:
        if isinstance(self.addresses, str) or not self.addresses:
            raise ValueError("addresses must be a non-empty list of HOST:PORT strings")
        if self.ca_file is not None and not os.fspath(self.ca_file):
            # `ssl` would trust the system's authorities instead.
            raise ValueError("ca_file is empty, expected the path of a PEM file or None")
        for address in self.addresses:
            self.parse_address(address)

    @cached_property
    def ssl_context(self) -> ssl.SSLContext | None:
        """The context that verifies a node's certificate and host name."""
        return None if self.ca_file is None else ssl.create_default_context(cafile=self.ca_file)

    def parse_address(self, address: str) -> tuple[str, int]:
        """Returns the host and port. Raises `ValueError` if the secret would not be safe there."""
        host, _, port = address.strip().rpartition(":")
        host = host.strip("[]")
        if not host or not port.isdecimal() or not 0 < int(port) < 1 << 16:
            raise ValueError(f"the address {address!r} is not HOST:PORT")
        if self.ca_file is None and not self.is_private_network and not _is_loopback(host):
            raise ValueError(f"{address} is remote, so set ca_file or is_private_network")
        return host, int(port)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def format_address(entry: ChannelInfoEntry | GatewayListEntry) -> str:
    """Returns an address from the venue as `HOST:PORT`."""
    ip = ipaddress.IPv6Address(entry.ip_address)
    return f"{ip.ipv4_mapped or f'[{ip}]'}:{entry.port}"


def is_temporary(error: Exception) -> bool:
    """Returns whether another connection may succeed where one ended with `error`."""
    if isinstance(error, LoggedOutError):
        return error.logout.reason in _TEMPORARY_REASONS
    return isinstance(error, OSError | ProtocolError)


class Backoff:
    """Exponential backoff with jitter, which starts again after a second without a failure."""

    def __init__(self) -> None:
        self._limit = 0.0
        self._retry_time = -float("inf")

    def record_failure(self) -> float:
        """Returns the delay before the next attempt, in seconds."""
        now = time.monotonic()
        self._limit = 0.005 if now > self._retry_time + 1 else min(2 * self._limit, 0.5)
        delay = random.uniform(self._limit / 2, self._limit)
        self._retry_time = now + delay
        return delay


class Connection:
    """A connection that fails when its node stops responding."""

    def __init__(self, stream: Stream) -> None:
        self._stream = stream
        self._input = bytearray()
        self.names = NameResolver(self.send_message)
        self._deferred_frames = bytearray()
        self._has_discarded_frames = False
        self._remaining_batch_length = 0
        self._final_error: LoggedOutError | None = None
        self._heartbeat_task: asyncio.Task[None] | None = None
        self._has_sent_since_heartbeat = False
        # The `client_time` of each heartbeat that has no reply yet.
        self._heartbeat_times: deque[int] = deque()
        self._is_reading = False
        self._silent_step_count = 0

    @classmethod
    async def open(cls, options: ConnectionOptions, address: str) -> Self:
        """Connects to `address` and completes any TLS handshake."""
        try:
            host, port = options.parse_address(address)
        except ValueError as error:
            # The configured addresses are valid, so the venue has listed this one.
            raise ConnectionError(str(error)) from error
        return cls(await Stream.open(host, port, options.ssl_context))

    def close(self) -> None:
        """Closes the connection at once."""
        if self._heartbeat_task is not None:
            self._heartbeat_task.cancel()
        self._stream.close()

    def fail(self, error: Exception) -> None:
        """Makes `receive_message` raise `error`."""
        self._stream.fail(error)

    def get_peer_address(self) -> str:
        """Returns the node's numeric address, as `format_address` would."""
        return self._stream.get_peer_address()

    def find_unanswered_heartbeat(self) -> int | None:
        """Returns the `client_time` of the oldest heartbeat that has no reply."""
        return next(iter(self._heartbeat_times), None)

    def has_unread_input(self) -> bool:
        """Returns whether the reader is behind, so that a response may have arrived unnoticed."""
        return (
            bool(self._deferred_frames)
            or self._has_discarded_frames
            or self.names.has_messages()
            or not self._is_reading
            or self._stream.has_unread_input()
        )

    def send_message(self, message: Message) -> None:
        """Sends `message` without waiting. `receive_message` reports a failure."""
        self._stream.write(encode_message(message))
        self._has_sent_since_heartbeat = True

    def state_names(self, symbols: Iterable[str]) -> None:
        """Tells the venue which long names the next requests mean, unless it knows that."""
        if statements := self.names.take_statements(symbols):
            self._stream.write(b"".join(map(encode_message, statements)))

    async def receive_message(self, should_defer: Callable[[], bool] = lambda: False) -> Message:
        """Returns the next message. A `Logout` raises `LoggedOutError`.

        While `should_defer`, it returns only control messages and keeps the others undecoded.
        Reading never pauses, because unread input would hide a failure. A temporary failure drops
        the deferred messages, so the caller must log in again from its own position.
        """
        while (message := self.names.take_message()) is None:
            try:
                message = await self._receive_next(should_defer)
            except LoggedOutError as error:
                if is_temporary(error) or (message := self.names.take_message(True)) is None:
                    raise
                break
            if message.TEMPLATE_ID in _CONTROL_TEMPLATE_IDS or not self.names.hold_message(message):
                break
        return message

    async def _receive_next(self, should_defer: Callable[[], bool]) -> Message:
        while True:
            if (frame := take_frame(self._input)) is not None:
                is_deferred = self._deferred_frames or self._has_discarded_frames or should_defer()
                if is_deferred and get_template_id(frame) not in _CONTROL_TEMPLATE_IDS:
                    self._defer_frame(frame)
                elif (message := self._handle_frame(frame)) is not None:
                    return message
            elif not self._deferred_frames:
                if self._final_error is not None:
                    raise self._final_error
                if self._has_discarded_frames:
                    raise ConnectionError(f"the backlog exceeded {_MAX_DEFERRED_BYTES} bytes")
                await self._read_input()
            elif should_defer() and self._final_error is None:
                await self._poll_input(_DEFERRAL_POLL_INTERVAL)
            elif self._remaining_batch_length == 0:
                await (self._poll_input(0) if self._final_error is None else asyncio.sleep(0))
                self._remaining_batch_length = _DEFERRED_BATCH_LENGTH
            elif (message := take_message(self._deferred_frames)) is not None:
                self._remaining_batch_length -= 1
                return message

    def _defer_frame(self, frame: bytearray) -> None:
        self._has_discarded_frames |= len(self._deferred_frames) > _MAX_DEFERRED_BYTES
        if not self._has_discarded_frames:
            self._deferred_frames += frame

    def _handle_frame(self, frame: bytearray) -> Message | None:
        message = decode_message(frame)
        if isinstance(message, Logout):
            error = LoggedOutError(message)
            if is_temporary(error):
                raise error
            # No later login will replay the deferred messages, so they precede the error.
            self._final_error = error
            return None
        if isinstance(message, Heartbeat) and self._heartbeat_times:
            self._heartbeat_times.popleft()
        return message

    async def _read_input(self) -> None:
        self._is_reading = True
        data = await self._stream.read()
        self._is_reading, self._silent_step_count = False, 0
        if not data:
            raise ConnectionError("the node closed the connection")
        self._input += data

    async def _poll_input(self, seconds: float) -> None:
        try:
            async with asyncio.timeout(seconds) as timeout:
                await self._read_input()
        except TimeoutError:
            # A silent connection fails with this class too.
            if not timeout.expired():
                raise

    async def expect_message(self, expected_class: type[ExpectedMessage]) -> ExpectedMessage:
        """Returns the next message, which must be of `expected_class`."""
        message = await self.receive_message()
        if not isinstance(message, expected_class):
            raise ProtocolError(f"expected {expected_class.__name__}, but received {message}")
        return message

    def start_heartbeats(self, interval: float, response_timeout: float) -> None:
        """Sends a heartbeat every `interval` seconds, and soon after any other message."""
        self._heartbeat_task = asyncio.create_task(self._run_heartbeats(interval, response_timeout))

    async def _run_heartbeats(self, interval: float, response_timeout: float) -> None:
        # Silence is counted in steps, so that a stall of this process uses only one of them.
        step = min(interval, response_timeout / _TIMEOUT_STEP_COUNT)
        next_heartbeat_time = 0.0
        while self._silent_step_count * step < response_timeout:
            if self._has_sent_since_heartbeat or time.monotonic() >= next_heartbeat_time:
                self._heartbeat_times.append(time.monotonic_ns())
                self.send_message(HeartbeatRequest(client_time=self._heartbeat_times[-1]))
                self._has_sent_since_heartbeat = False
                next_heartbeat_time = time.monotonic() + interval
            await asyncio.sleep(step)
            self._silent_step_count += bool(self._heartbeat_times) and self._is_reading
        self.fail(TimeoutError(f"no response within {response_timeout} s"))
