"""The reports of all sessions of a firm."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

from .channels import DAY_START_NUMBER, UNKNOWN_NUMBER, Channel, ChannelSubscriber
from .codec import Message
from .connection import Connection, ConnectionOptions
from .errors import ProtocolError
from .messages import (
    Capacity,
    DropCopy,
    DropCopyLogin,
    DropCopySkipped,
    Heartbeat,
    Report,
    ShortSale,
)
from .values import get_partition


@dataclass(frozen=True)
class DropCopyReport:
    """A report as `session` received it. `number` counts the firm's reports in `partition`."""

    partition: int
    number: int
    session: int
    report: Report
    client_order_id: str = ""
    """FIX's `ClOrdID`, if the report has one."""
    account: str = ""
    """FIX's `Account`, if the report has one."""
    generation_id: int = 0
    """The generation of `number`."""
    short_sale: ShortSale = ShortSale.NONE
    capacity: Capacity = Capacity.NONE


async def receive_copy(
    connection: Connection, header: Message, partition_count: int, channels: Mapping[int, Channel]
) -> DropCopyReport:
    """Receives the report that follows `header`, and gives it the generation of its channel."""
    # A heartbeat passes a report that waits for its instrument's name.
    while isinstance(report := await connection.receive_message(), Heartbeat):
        pass
    if not isinstance(header, DropCopy) or not isinstance(report, Report):
        raise ProtocolError(f"expected DropCopy and a report, not {header} and {report}")
    partition = get_partition(report.symbol, partition_count)
    return DropCopyReport(
        partition,
        header.number,
        header.session,
        report,
        header.client_order_id,
        header.account,
        channels[partition].generation_id,
        header.short_sale,
        header.capacity,
    )


class DropCopySubscriber(ChannelSubscriber[DropCopyReport]):
    """Follows the firm's reports on the feed ports, without gaps. Open it with `async with`.

    `last_numbers` and `generation_ids` are the results of `get_last_numbers` and
    `get_generation_ids` in an earlier process. A partition that `last_numbers`
    lacks is replayed from the start of the current trading day. If retention has removed that
    start, `ExpiredError` is raised; with `is_live`, it starts with the reports after the opening
    instead, which then waits for every partition.
    """

    def __init__(
        self,
        options: ConnectionOptions,
        last_numbers: Mapping[int, int] | None = None,
        *,
        generation_ids: Mapping[int, int] | None = None,
        is_live: bool = False,
    ) -> None:
        super().__init__(options, DropCopyLogin)
        # JSON turns the keys into strings.
        self._last_numbers = {int(key): number for key, number in dict(last_numbers or {}).items()}
        self._generation_ids = {int(key): value for key, value in (generation_ids or {}).items()}
        self._queued_counts: Counter[int] = Counter()
        self._start_number = UNKNOWN_NUMBER if is_live else DAY_START_NUMBER

    def get_last_numbers(self) -> dict[int, int]:
        """Returns the position after the events received so far. Save it after handling them.

        It has the last `DropCopyReport.number` by partition, or that of a later report outside the
        login's risk group. It also covers each partition that a node has served without a report,
        so that a restart on a later day skips nothing there.
        """
        return dict(self._last_numbers)

    def get_generation_ids(self) -> dict[int, int]:
        """Returns the generations of `get_last_numbers`. Save both at the same time."""
        return dict(self._generation_ids)

    def _create_request(self, channel: Channel) -> Message:
        if channel.next_number - 1 == self._last_numbers.get(channel.partition):
            saved_id = self._generation_ids.get(channel.partition, 0)
            channel.generation_id = channel.generation_id or saved_id
        return super()._create_request(channel)

    def _list_first_numbers(self, partition_count: int) -> dict[int, int]:
        return {
            index: self._last_numbers.get(index, self._start_number - 1) + 1
            for index in range(partition_count)
        }

    def _handle_start(self, channel: Channel) -> None:
        self._save_channel_position(channel)
        self._state_changed.set()

    def _save_channel_position(self, channel: Channel) -> None:
        if self._queued_counts[channel.partition] == 0:
            self._last_numbers[channel.partition] = channel.next_number - 1
            self._generation_ids[channel.partition] = channel.generation_id

    def _is_ready(self) -> bool:
        # A report from before a live stream's start would be skipped.
        numbers = (channel.next_number for channel in self._channels.values())
        return self._is_logged_in() and UNKNOWN_NUMBER not in numbers

    def _record_delivery(self, event: DropCopyReport) -> None:
        self._last_numbers[event.partition] = event.number
        self._generation_ids[event.partition] = event.generation_id
        self._queued_counts[event.partition] -= 1
        self._save_channel_position(self._channels[event.partition])

    async def _handle_payload(self, address: str, connection: Connection, message: Message) -> None:
        if isinstance(message, DropCopySkipped):
            if self._advance_channel(address, message.partition, message.number):
                self._channels[message.partition].next_number = message.number + message.count
                self._save_channel_position(self._channels[message.partition])
            return
        copy = await receive_copy(connection, message, len(self._replicas), self._channels)
        if self._advance_channel(address, copy.partition, copy.number):
            self._queued_counts[copy.partition] += 1
            self._queue_event(copy)
