"""One instrument's displayed orders, built from its feed messages."""

from bisect import bisect_left, insort
from collections.abc import Iterable
from dataclasses import dataclass, replace

from .errors import ProtocolError
from .messages import (
    FeedAdded,
    FeedAuctionExecuted,
    FeedDeleted,
    FeedExecuted,
    FeedMessage,
    FeedPhaseChanged,
    FeedReduced,
    FeedReplaced,
    Side,
    TradingPhase,
)


@dataclass(frozen=True, slots=True)
class RestingOrder:
    """A displayed order. Its `reference` is the sequence number that gave it its priority."""

    reference: int
    side: Side
    price: int
    quantity: int


@dataclass(frozen=True, slots=True)
class Level:
    """The displayed orders at one price."""

    price: int
    quantity: int
    order_count: int


def _get_level_key(order: RestingOrder) -> int:
    """Returns a number that is lowest for the best price."""
    return -order.price if order.side is Side.BUY else order.price


# An instrument that is listed in a generation starts after its number, which is above this one.
_MIN_GENERATION = 1 << 50


class OrderBook:
    """The book after the event `last_sequence`. It can be crossed unless `phase` is continuous."""

    def __init__(
        self,
        symbol: str,
        last_sequence: int = 0,
        phase: TradingPhase = TradingPhase.CONTINUOUS,
        orders: Iterable[RestingOrder] = (),
    ) -> None:
        self.symbol, self.last_sequence, self.phase = symbol, last_sequence, phase
        self._orders: dict[int, RestingOrder] = {}
        self._sorted_keys: dict[Side, list[int]] = {side: [] for side in Side}
        # The orders of each level by reference, in time priority.
        self._levels: dict[tuple[Side, int], dict[int, RestingOrder]] = {}
        for order in orders:
            self._store_order(order)

    def get_best_price(self, side: Side) -> int | None:
        """Returns the best price of `side`, or `None` if it is empty."""
        keys = self._sorted_keys[side]
        return abs(keys[0]) if keys else None

    def list_levels(self, side: Side, depth: int | None = None) -> list[Level]:
        """Returns the best `depth` price levels of `side`, or all of them."""
        levels = []
        for key in self._sorted_keys[side][:depth]:
            orders = self._levels[side, key].values()
            levels.append(Level(abs(key), sum(order.quantity for order in orders), len(orders)))
        return levels

    def list_orders(self, side: Side) -> list[RestingOrder]:
        """Returns the orders of `side` in price-time priority."""
        keys = self._sorted_keys[side]
        return [order for key in keys for order in self._levels[side, key].values()]

    def apply_message(self, message: FeedMessage) -> None:
        """Applies the instrument's next message. A `ProtocolError` leaves the book unchanged."""
        is_first = self.last_sequence == 0 and message.sequence > _MIN_GENERATION
        is_next = is_first or message.sequence == self.last_sequence + 1
        if message.symbol != self.symbol or not is_next:
            raise ProtocolError(f"{message} does not follow {self.symbol} {self.last_sequence}")
        match message:
            case FeedAdded(sequence=sequence, side=side, price=price, quantity=quantity):
                self._store_order(RestingOrder(sequence, side, price, quantity))
            case FeedExecuted() | FeedAuctionExecuted():
                order = self._get_order(message.reference)
                self._reduce_order(order, order.quantity - message.quantity)
            case FeedReduced():
                self._reduce_order(self._get_order(message.reference), message.open_quantity)
            case FeedReplaced(sequence=sequence, price=price, quantity=quantity):
                order = self._get_order(message.reference)
                self._reduce_order(order, 0)
                self._store_order(RestingOrder(sequence, order.side, price, quantity))
            case FeedDeleted():
                self._reduce_order(self._get_order(message.reference), 0)
            case FeedPhaseChanged():
                self.phase = message.phase
        self.last_sequence = message.sequence

    def _get_order(self, reference: int) -> RestingOrder:
        if reference not in self._orders:
            raise ProtocolError(f"{self.symbol} has no order with the reference {reference}")
        return self._orders[reference]

    def _store_order(self, order: RestingOrder) -> None:
        key = _get_level_key(order)
        level = self._levels.setdefault((order.side, key), {})
        if not level:
            insort(self._sorted_keys[order.side], key)
        level[order.reference] = self._orders[order.reference] = order

    def _reduce_order(self, order: RestingOrder, open_quantity: int) -> None:
        if not 0 <= open_quantity <= order.quantity:
            raise ProtocolError(f"cannot reduce {order} to the quantity {open_quantity}")
        if open_quantity > 0:
            self._store_order(replace(order, quantity=open_quantity))
            return
        key, keys = _get_level_key(order), self._sorted_keys[order.side]
        level = self._levels[order.side, key]
        del level[order.reference], self._orders[order.reference]
        if not level:
            del self._levels[order.side, key], keys[bisect_left(keys, key)]
