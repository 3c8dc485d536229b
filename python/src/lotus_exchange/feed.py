"""Market data, and the books that it describes."""

from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass

from .book import OrderBook, RestingOrder
from .channels import UNKNOWN_NUMBER, Channel, ChannelSubscriber
from .codec import Message
from .connection import Connection, ConnectionOptions
from .errors import LotusError, ProtocolError
from .messages import (
    FeedLogin,
    FeedMessage,
    GenerationStarted,
    SnapshotComplete,
    SnapshotInstrument,
    SnapshotOrder,
    SnapshotRequest,
)
from .symbols import encode_symbol, is_long_name
from .values import get_partition


@dataclass(frozen=True)
class Snapshot:
    """An instrument with its displayed orders: bids, then offers, in priority order."""

    instrument: SnapshotInstrument
    orders: list[RestingOrder]

    @property
    def symbol(self) -> str:
        """The instrument's symbol."""
        return self.instrument.symbol


class FeedSubscriber(ChannelSubscriber[Snapshot | FeedMessage]):
    """Follows `symbols`, or all instruments, without gaps. Open it with `async with`.

    An instrument's first event is its `Snapshot`. With `is_from_start` there is none, and all its
    messages are retransmitted instead.
    """

    def __init__(
        self,
        options: ConnectionOptions,
        symbols: Collection[str] | None = None,
        *,
        is_from_start: bool = False,
    ) -> None:
        if isinstance(symbols, str) or (symbols is not None and not symbols):
            raise ValueError("symbols must be a non-empty list, or None for all instruments")
        super().__init__(options, FeedLogin)
        self.books: dict[str, OrderBook] = {}
        """The books by symbol, after the events that have been received."""
        self._symbols = frozenset(symbols or ())
        # A caller can give an instrument's name or its key. A long name selects only itself.
        keys = {symbol: encode_symbol(symbol) for symbol in self._symbols}
        self._keys = frozenset(key for symbol, key in keys.items() if not is_long_name(symbol))
        self._confirmed_names: set[str] = set()
        self._first_number = 1 if is_from_start else UNKNOWN_NUMBER
        # The incomplete snapshot of each partition.
        self._snapshots: defaultdict[int, list[Snapshot]] = defaultdict(list)
        # The generations that each partition has entered during the subscription.
        self._generations: defaultdict[int, set[int]] = defaultdict(set)

    def _get_partition(self, symbol: str) -> int:
        return get_partition(symbol, len(self._replicas))

    def _list_symbols(self, partition: int) -> set[str]:
        return {symbol for symbol in self._symbols if self._get_partition(symbol) == partition}

    def _list_first_numbers(self, partition_count: int) -> dict[int, int]:
        partitions = set(map(self._get_partition, self._symbols)) or range(partition_count)
        return dict.fromkeys(partitions, self._first_number)

    def _send_first_request(self, connection: Connection, channel: Channel) -> None:
        # The answers make the messages have the listed name of each key, which can be another.
        connection.names.confirmed_names = self._confirmed_names
        connection.state_names(self._list_symbols(channel.partition))
        super()._send_first_request(connection, channel)

    def _create_request(self, channel: Channel) -> Message:
        if channel.next_number != UNKNOWN_NUMBER:
            return super()._create_request(channel)
        self._snapshots.pop(channel.partition, None)
        symbols = self._list_symbols(channel.partition)
        symbol = symbols.pop() if len(symbols) == 1 else ""
        return SnapshotRequest(partition=channel.partition, symbol=symbol)

    async def _handle_payload(self, address: str, connection: Connection, message: Message) -> None:
        if isinstance(message, FeedMessage):
            if self._advance_channel(address, self._get_partition(message.symbol), message.number):
                self._queue_if_subscribed(message)
        elif isinstance(message, SnapshotInstrument):
            self._snapshots[self._get_partition(message.symbol)].append(Snapshot(message, []))
        elif isinstance(message, SnapshotOrder):
            order = RestingOrder(message.reference, message.side, message.price, message.quantity)
            self._snapshots[self._get_partition(message.symbol)][-1].orders.append(order)
        elif isinstance(message, SnapshotComplete):
            self._complete_snapshot(connection, message)
        else:
            raise ProtocolError(f"unexpected {message}")

    def _handle_generation(self, message: GenerationStarted) -> None:
        self._generations[message.partition].add(message.generation)

    def _complete_snapshot(self, connection: Connection, message: SnapshotComplete) -> None:
        channel = self._channels[message.partition]
        snapshots = self._snapshots.pop(channel.partition, [])
        listed_keys = {encode_symbol(snapshot.symbol) for snapshot in snapshots}
        symbols = self._list_symbols(channel.partition) - {it.symbol for it in snapshots}
        if unlisted_symbols := [
            it for it in symbols if is_long_name(it) or encode_symbol(it) not in listed_keys
        ]:
            raise LotusError(f"the symbols {sorted(unlisted_symbols)} are not listed")
        for snapshot in snapshots:
            self._queue_if_subscribed(snapshot)
        channel.next_number, channel.generation_id = message.next_number, message.generation_id
        connection.send_message(self._create_request(channel))

    def _queue_if_subscribed(self, event: Snapshot | FeedMessage) -> None:
        symbol = event.symbol
        if not self._symbols or symbol in self._symbols or encode_symbol(symbol) in self._keys:
            self._queue_event(event)

    def _record_delivery(self, event: Snapshot | FeedMessage) -> None:
        symbol = event.symbol
        if isinstance(event, Snapshot):
            last_sequence, phase = event.instrument.last_sequence, event.instrument.phase
            self.books[symbol] = OrderBook(symbol, last_sequence, phase, event.orders)
            return
        if symbol not in self.books:
            self.books[symbol] = OrderBook(symbol)
        previous = event.sequence - 1
        if self._generations and previous in self._generations[self._get_partition(symbol)]:
            self.books[symbol].last_sequence = previous
        self.books[symbol].apply_message(event)
