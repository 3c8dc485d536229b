"""The new ids of the replaces that are not known to have succeeded.

Only the connection that has carried such a replace knows the order that its new id stands for. On
any other, `LostAlias` must precede a request that names the id, or a cancel would be rejected with
`UNKNOWN_ORDER` while the order rests.
"""

from collections import OrderedDict
from dataclasses import dataclass

from .events import Outcome
from .held import Request
from .messages import (
    Accepted,
    Cancel,
    LostAlias,
    NewOrder,
    Rejected,
    RejectReason,
    Replace,
    Replaced,
)
from .symbols import encode_symbol

_CAPACITY = 4096
"""Older replaces are only kept as one range of ids."""


@dataclass
class _Rename:
    replace: Replace
    connection: int | None
    """The login epoch of the connection that knows it, if any has."""
    has_parent: bool
    """Whether the replaced id may itself stand for another."""
    retry: Request | None = None
    """The last later order that has the new id."""


class Renames:
    """The last replace that creates each id, oldest first."""

    def __init__(self) -> None:
        self._renames: OrderedDict[tuple[bytes, int], _Rename] = OrderedDict()
        self._evicted_ids = range(0)
        self._evicted_connection: int | None = None

    def record_request(self, request: Request, connection: int | None) -> None:
        """Records `request`. `connection` is `None` if it was never sent."""
        if isinstance(request, NewOrder):
            if rename := self._find_rename(request.symbol, request.order_id):
                rename.retry = request
        elif isinstance(request, Replace) and request.new_order_id != request.order_id:
            parent_key = (encode_symbol(request.symbol), request.order_id)
            has_parent = parent_key in self._renames or request.order_id in self._evicted_ids
            key = (encode_symbol(request.symbol), request.new_order_id)
            self._renames[key] = _Rename(request, connection, has_parent)
            self._renames.move_to_end(key)
            if len(self._renames) > _CAPACITY:
                self._evict_oldest()

    def take_lost_alias(self, request: Request, connection: int) -> LostAlias | None:
        """Returns the message, if any, that must precede `request` on `connection`."""
        if not isinstance(request, Cancel | Replace):
            return None
        if rename := self._find_rename(request.symbol, request.order_id):
            is_lost, rename.connection = rename.connection != connection, connection
        else:
            is_lost = (
                request.order_id in self._evicted_ids and self._evicted_connection != connection
            )
        return LostAlias(symbol=request.symbol, order_id=request.order_id) if is_lost else None

    def handle_outcome(self, request: Request, outcome: Outcome) -> None:
        """Removes the replace, if any, whose new id `outcome` shows to stand for no other id."""
        if not isinstance(request, NewOrder | Replace):
            return
        order_id = request.new_order_id if isinstance(request, Replace) else request.order_id
        rename = self._find_rename(request.symbol, order_id)
        if rename is None or not (request is rename.replace or request is rename.retry):
            return
        is_unknown = isinstance(outcome, Rejected) and outcome.reason == RejectReason.UNKNOWN_ORDER
        if isinstance(outcome, Accepted | Replaced) or (is_unknown and not rename.has_parent):
            del self._renames[encode_symbol(request.symbol), order_id]

    def _find_rename(self, symbol: str, order_id: int) -> _Rename | None:
        return self._renames.get((encode_symbol(symbol), order_id)) if self._renames else None

    def _evict_oldest(self) -> None:
        (_, order_id), rename = self._renames.popitem(last=False)
        is_known = not self._evicted_ids or rename.connection == self._evicted_connection
        self._evicted_connection = rename.connection if is_known else None
        ids = self._evicted_ids or range(order_id, order_id + 1)
        self._evicted_ids = range(min(ids.start, order_id), max(ids.stop, order_id + 1))
