"""The trades of a firm on one trading day."""

import asyncio
from collections import defaultdict
from dataclasses import dataclass, field, replace

from .channels import UNKNOWN_NUMBER, Channel, ChannelSubscriber
from .codec import Message
from .connection import Connection, ConnectionOptions
from .drop_copy import DropCopyReport, receive_copy
from .messages import DropCopyLogin, TradePageComplete, TradePageRequest

_Page = tuple[list[DropCopyReport], TradePageComplete]


@dataclass(frozen=True)
class TradeDay:
    """The `Executed` and `TradeBroken` reports of one day, by partition and then in log order."""

    day_number: int
    has_ended: bool
    """Whether the day has ended in every partition, so that no trade or break can follow."""
    trades: list[DropCopyReport] = field(repr=False)
    """The `number` of each is 0."""


class _PageReader(ChannelSubscriber[_Page]):
    """Reads partition 0, which selects the day, and then all the others."""

    def __init__(self, options: ConnectionOptions, day_number: int) -> None:
        super().__init__(options, DropCopyLogin)
        self._day_number = day_number
        self._cursors: defaultdict[int, int] = defaultdict(int)
        # The incomplete page of each partition, without its generation.
        self._copies: defaultdict[int, list[DropCopyReport]] = defaultdict(list)

    def count_partitions(self) -> int:
        return len(self._replicas)

    def _list_first_numbers(self, partition_count: int) -> dict[int, int]:
        return {0: UNKNOWN_NUMBER}

    def _create_request(self, channel: Channel) -> Message:
        self._copies.pop(channel.partition, None)
        cursor = self._cursors[channel.partition]
        return TradePageRequest(
            partition=channel.partition, day_number=self._day_number, cursor=cursor
        )

    async def _handle_payload(self, address: str, connection: Connection, message: Message) -> None:
        if not isinstance(message, TradePageComplete):
            copy = await receive_copy(connection, message, len(self._replicas), self._channels)
            self._copies[copy.partition].append(copy)
            return
        channel, copies = self._channels[message.partition], self._copies[message.partition]
        trades = [replace(copy, generation_id=message.generation_id) for copy in copies]
        self._queue_event((trades, message))
        self._day_number, self._cursors[message.partition] = message.day_number, message.cursor
        if message.is_last:
            channel.address = None
        else:
            connection.send_message(self._create_request(channel))
        for partition in range(len(self._channels), len(self._replicas)):
            self._start_channel(partition, UNKNOWN_NUMBER)


async def fetch_trades(
    options: ConnectionOptions, day_number: int = 0, *, page_timeout: float = 60
) -> TradeDay:
    """Returns the trades of the login's firm or risk group. `options` names feed ports.

    `day_number` 0 selects the last day that has ended, or else the first. Raises `ExpiredError` if
    the day is no longer retained, and `TimeoutError` after `page_timeout` seconds without a page.
    """
    trades: list[DropCopyReport] = []
    ends: list[TradePageComplete] = []
    async with _PageReader(options, day_number) as reader:
        while len(ends) < reader.count_partitions():
            page, end = await asyncio.wait_for(reader.receive_event(), page_timeout)
            trades += page
            ends += [end] if end.is_last else []
    if day_number > (current_number := max(end.current_day_number for end in ends)):
        raise ValueError(f"day_number {day_number} is after the current day {current_number}")
    trades.sort(key=lambda trade: trade.partition)
    return TradeDay(ends[0].day_number, all(end.has_day_ended for end in ends), trades)
