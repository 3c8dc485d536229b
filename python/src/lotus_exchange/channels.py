"""Follows numbered channels of the feed port, each at one of its replicas.

Channels at one node share a connection. All replicas publish identical messages, so a channel that
moves continues at its next number, and anything left over from an earlier subscription is dropped.
"""

import asyncio
import itertools
import time
from collections.abc import AsyncIterator
from contextlib import ExitStack, asynccontextmanager, closing
from dataclasses import dataclass, field

from .attempts import Attempt
from .client import BACKLOG_LENGTH, Client, Event
from .codec import Message
from .connection import Backoff, Connection, ConnectionOptions, format_address, is_temporary
from .errors import ExpiredError, HistoryLostError
from .messages import (
    PROTOCOL_VERSION,
    ChannelHeartbeat,
    ChannelInfo,
    DropCopyLogin,
    FeedLogin,
    FeedLoginAccepted,
    GenerationStarted,
    Heartbeat,
    Subscribe,
    Subscribed,
    SubscribeRejected,
    SubscribeRejectReason,
)

UNKNOWN_NUMBER = 0
"""The next number of a channel until its snapshot is complete or its live stream starts."""
DAY_START_NUMBER = 2**64 - 1
"""Asks for the first message of the current trading day. `Subscribed` then has its number."""
_EXPIRY_TIMEOUT = 4
"""The seconds for which the search for an expired message waits for replicas that do not answer."""


@dataclass
class Channel:
    """The subscription to one partition."""

    partition: int
    next_number: int
    backoff: Backoff
    address: str | None = None
    """The replica in use, or `None` between two."""
    generation_id: int = 0
    """The generation of the message before `next_number`."""
    expiries: set[tuple[str, int]] = field(default_factory=set)
    """The replicas that no longer retain the next message, each with its number."""
    expiry_deadline: float = 0
    """When the search for that message stops waiting for the other replicas."""


class ChannelSubscriber(Client[Event]):
    """Connects, subscribes and fails over. A subclass turns the channels' messages into events."""

    def __init__(
        self, options: ConnectionOptions, login_class: type[FeedLogin | DropCopyLogin]
    ) -> None:
        super().__init__(options)
        self._login = login_class(
            protocol_version=PROTOCOL_VERSION,
            session=options.credentials.session,
            secret=options.credentials.get_secret_bytes(),
        )
        # The addresses of each partition's replicas.
        self._replicas: list[list[str]] = []
        self._channels: dict[int, Channel] = {}
        # By address; `None` during the login.
        self._connections: dict[str, Connection | None] = {}
        # The addresses whose last connection failed before its login.
        self._unreachable_addresses: set[str] = set()
        self._is_fetching_replicas = False
        # The `from_number` that stands for a position which `Subscribed` supplies.
        self._start_number = DAY_START_NUMBER

    def _list_first_numbers(self, partition_count: int) -> dict[int, int]:
        """Returns the first message number of each partition to follow."""
        raise NotImplementedError

    async def _handle_payload(self, address: str, connection: Connection, message: Message) -> None:
        """Handles a message that is not about the state of a subscription."""
        raise NotImplementedError

    def _handle_generation(self, message: GenerationStarted) -> None:
        """Handles the start of a generation in a channel that has lost no message."""

    def _handle_start(self, channel: Channel) -> None:
        """Handles the resolution of `_start_number` to `channel.next_number`."""

    def _send_first_request(self, connection: Connection, channel: Channel) -> None:
        """Starts `channel` on `connection`."""
        connection.send_message(self._create_request(channel))

    def _create_request(self, channel: Channel) -> Message:
        return Subscribe(
            partition=channel.partition,
            from_number=channel.next_number,
            count=0,
            generation_id=channel.generation_id,
        )

    def _is_logged_in(self) -> bool:
        return bool(self._channels)

    def _find_channel(self, address: str, partition: int) -> Channel | None:
        channel = self._channels.get(partition)
        return channel if channel is not None and channel.address == address else None

    def _advance_channel(self, address: str, partition: int, number: int) -> bool:
        """Returns whether `number` is the channel's next message. A gap moves the channel."""
        channel = self._find_channel(address, partition)
        if channel is None or number < channel.next_number:
            return False
        if number > channel.next_number:
            self._move_channel(channel)
            return False
        channel.next_number += 1
        return True

    async def _connect(self) -> None:
        await self._fetch_replicas()
        for partition, number in self._list_first_numbers(len(self._replicas)).items():
            self._start_channel(partition, number)
        self._state_changed.set()

    def _start_channel(self, partition: int, next_number: int) -> None:
        channel = self._channels[partition] = Channel(partition, next_number, Backoff())
        self._assign_channel(channel, None)

    async def _fetch_replicas(self) -> None:
        backoff = Backoff()
        addresses = dict.fromkeys(itertools.chain(self._options.addresses, *self._replicas))
        for address in itertools.cycle(addresses):
            try:
                async with self._open_connection(address):
                    self._is_fetching_replicas = False
                    return
            except Exception as error:
                self._last_failure = f"{address}: {error!r}"
                if not is_temporary(error):
                    raise
            await asyncio.sleep(backoff.record_failure())

    def _refresh_replicas(self) -> None:
        if not self._is_fetching_replicas:
            self._is_fetching_replicas = True
            self._start_task(self._fetch_replicas())

    def _assign_channel(self, channel: Channel, failed_address: str | None) -> None:
        replicas = self._replicas[channel.partition]
        if self._unreachable_addresses.issuperset(replicas):
            # The configured addresses may reach them through a proxy or address translation.
            replicas = list(dict.fromkeys([*replicas, *self._options.addresses]))
        index = replicas.index(failed_address) + 1 if failed_address in replicas else 0
        address = channel.address = replicas[index % len(replicas)]
        if address not in self._connections:
            self._connections[address] = None
            self._start_task(self._run_connection(address))
        elif connection := self._connections[address]:
            self._send_first_request(connection, channel)

    def _move_channel(self, channel: Channel) -> None:
        failed_address, channel.address = channel.address, None
        connection = self._connections.get(failed_address or "")
        if connection is not None and channel.next_number not in (UNKNOWN_NUMBER, DAY_START_NUMBER):
            # This replaces the stream with one that ends after the next message.
            connection.send_message(Subscribe(partition=channel.partition, from_number=0, count=1))

        async def assign_after_backoff() -> None:
            # Most configured nodes lack the channel, and each round includes the listed replicas.
            replicas = self._replicas[channel.partition]
            is_fallback = bool(replicas) and self._unreachable_addresses.issuperset(replicas)
            if failed_address in replicas or not is_fallback:
                await asyncio.sleep(channel.backoff.record_failure())
            self._assign_channel(channel, failed_address)

        self._start_task(assign_after_backoff())

    def _handle_expiry(self, channel: Channel, address: str) -> None:
        """Moves the channel until all replicas are tried, since each has its own retention."""
        number = channel.next_number
        addresses = {expiry[0] for expiry in channel.expiries if expiry[1] == number}
        if not addresses:
            channel.expiry_deadline = time.monotonic() + _EXPIRY_TIMEOUT
        has_timed_out = address in addresses and time.monotonic() >= channel.expiry_deadline
        if has_timed_out or {address, *addresses} >= set(self._replicas[channel.partition]):
            raise ExpiredError(f"the next message of channel {channel.partition} has expired")
        channel.expiries = {(expired, number) for expired in (address, *addresses)}
        self._move_channel(channel)

    def _list_channels(self, address: str) -> list[Channel]:
        return [channel for channel in self._channels.values() if channel.address == address]

    @asynccontextmanager
    async def _open_connection(self, address: str) -> AsyncIterator[Connection]:
        """Logs in, which also lists the replicas."""
        with ExitStack() as stack:
            attempt = Attempt(self._options, is_urgent=True)
            async with attempt.run_with_timeout(self._options.login_timeout):
                connection = await Connection.open(self._options, address)
                stack.enter_context(closing(connection))
                connection.send_message(self._login)
                accepted = await connection.expect_message(FeedLoginAccepted)
                partitions = range(accepted.partition_count)
                infos = [await connection.expect_message(ChannelInfo) for _ in partitions]
            self._replicas = [list(map(format_address, info.addresses)) for info in infos]
            self._unreachable_addresses.discard(address)
            timeout = self._options.response_timeout
            connection.start_heartbeats(
                min(accepted.heartbeat_interval_ms / 2000, timeout), timeout
            )
            yield connection

    async def _run_connection(self, address: str) -> None:
        try:
            async with self._open_connection(address) as connection:
                self._connections[address] = connection
                for channel in self._list_channels(address):
                    self._send_first_request(connection, channel)
                while True:
                    # A node may disconnect a subscriber that pauses, which loses nothing.
                    await self._wait_until(lambda: len(self._events) < BACKLOG_LENGTH)
                    await self._receive_message(address, connection)
        except Exception as error:
            if not is_temporary(error):
                raise
        if self._connections.pop(address) is None:
            self._unreachable_addresses.add(address)
        self._refresh_replicas()
        for channel in self._list_channels(address):
            self._move_channel(channel)

    async def _receive_message(self, address: str, connection: Connection) -> None:
        match message := await connection.receive_message():
            case SubscribeRejected(reason=SubscribeRejectReason.EXPIRED):
                if channel := self._find_channel(address, message.partition):
                    self._handle_expiry(channel, address)
            case SubscribeRejected(reason=SubscribeRejectReason.HISTORY_LOST):
                raise HistoryLostError(
                    f"the position in channel {message.partition} is in a lost history,"
                    " or lacks its generation id"
                )
            case GenerationStarted():
                if self._advance_channel(address, message.partition, message.last_number + 1):
                    self._channels[message.partition].next_number = message.generation + 1
                    self._channels[message.partition].generation_id = message.generation_id
                    self._handle_generation(message)
            case SubscribeRejected() | ChannelHeartbeat(is_current=False):
                if getattr(message, "reason", None) is SubscribeRejectReason.NOT_HOSTED:
                    self._refresh_replicas()
                if channel := self._find_channel(address, message.partition):
                    self._move_channel(channel)
            case ChannelInfo():
                self._replicas[message.partition] = list(map(format_address, message.addresses))
            case Subscribed():
                channel = self._find_channel(address, message.partition)
                if channel and channel.next_number in (self._start_number, message.next_number):
                    channel.generation_id = message.generation_id
                if channel is not None and channel.next_number == self._start_number:
                    channel.next_number = message.next_number
                    self._handle_start(channel)
            case ChannelHeartbeat() | Heartbeat():
                pass
            case _:
                await self._handle_payload(address, connection, message)
