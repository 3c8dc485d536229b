"""The requests of an order session."""

import asyncio
import datetime
import time
from collections.abc import Iterable

from .codec import EncodedEntries
from .errors import LotusError
from .events import Outcome
from .failover import FailoverSession
from .messages import (
    Cancel,
    CancelScope,
    Capacity,
    GroupKillSwitch,
    KillSwitch,
    KillSwitchStatusRequest,
    LimitKind,
    MassCancel,
    MassQuote,
    MassQuoteEntry,
    MassStatusRequest,
    NewOrder,
    NewOrderWithTerms,
    OptionalSide,
    OrderStatus,
    OrderStatusRequest,
    QuoteRejected,
    Rejected,
    RejectReason,
    Replace,
    ResetQuoteProtection,
    RiskStatusRequest,
    SelfTradePrevention,
    SetLimit,
    SetQuoteLimits,
    ShortSale,
    Side,
    TimeInForce,
)
from .quotes import QuoteResult, split_entries
from .symbols import check_distinct_keys

_EPOCH_ORDINAL = datetime.date(1970, 1, 1).toordinal()


class Session(FailoverSession):
    """An order session that moves between gateways by itself. Open it with `async with`.

    Each request waits for a login, is sent once and returns its one outcome, even if that arrives
    through another gateway. Concurrent requests are sent in the order in which they start.
    Cancelling a call does not withdraw its request, which waits for a login for up to
    `connect_timeout`. Every report, outcomes included, is also an event, exactly once. The session
    stops if 1,048,576 events are not received while a request awaits its outcome.

    Without a `position`, all the session's reports are replayed, or none with `skips_replay`;
    `fetch_open_orders` then gives its open orders. A partition skips its reports up to its first
    `ReplayComplete`. The opening waits for that, except in a partition that is unavailable for a
    second plus the order deadline, whose requests are `Refused` until then.
    With `cancel_on_disconnect`, the
    venue cancels the session's day orders once it has had no connection for
    `disconnect_grace_period` seconds: 1 to 3,600, or None for the venue's default. `is_auxiliary`
    makes cancel on disconnect ignore this login and the orders that it enters.
    `order_lifetime` is how many seconds after its call an order or replace may still be sequenced.
    It must cover the network delay, and is twice the venue's order deadline by default. If it ends
    before a login, the request is not sent and the outcome is `Refused`.
    """

    _last_order_id = 0

    def generate_order_id(self) -> int:
        """Returns an increasing id that is at least the Unix time in microseconds."""
        self._last_order_id = max(self._last_order_id + 1, time.time_ns() // 1000)
        return self._last_order_id

    async def enter_order(
        self,
        symbol: str,
        side: Side,
        *,
        quantity: int,
        price: int | None,
        order_id: int | None = None,
        time_in_force: TimeInForce = TimeInForce.DAY,
        display_quantity: int = 0,
        is_post_only: bool = False,
        self_trade_prevention: SelfTradePrevention = SelfTradePrevention.NONE,
        stop_price: int = 0,
        min_quantity: int = 0,
        self_trade_group: int = 0,
        account_number: int = 0,
        short_sale: ShortSale = ShortSale.NONE,
        capacity: Capacity = Capacity.NONE,
        expire_date: datetime.date | None = None,
    ) -> Outcome:
        """Enters a limit order, or a market order if `price` is `None`.

        A `display_quantity` makes it an iceberg. `SelfTradePrevention.NONE` is the venue's default.
        With a `stop_price` it waits for a trade at that price or beyond.
        `TimeInForce.GOOD_TILL_DATE` needs an `expire_date`. Reports have it in days since 1970.
        """
        terms = {
            "stop_price": stop_price,
            "min_quantity": min_quantity,
            "self_trade_group": self_trade_group,
            "account_number": account_number,
            "short_sale": short_sale,
            "capacity": capacity,
            "expire_date": expire_date.toordinal() - _EPOCH_ORDINAL if expire_date else 0,
        }
        has_terms = any(value not in (0, ShortSale.NONE, Capacity.NONE) for value in terms.values())
        return await self._submit_request(
            NewOrderWithTerms if has_terms else NewOrder,
            symbol,
            order_id=self.generate_order_id() if order_id is None else order_id,
            side=side,
            quantity=quantity,
            price=price,
            time_in_force=time_in_force,
            display_quantity=display_quantity,
            is_post_only=is_post_only,
            self_trade_prevention=self_trade_prevention,
            **(terms if has_terms else {}),
        )

    async def replace_order(
        self,
        symbol: str,
        side: Side,
        order_id: int,
        *,
        quantity: int,
        price: int,
        new_order_id: int | None = None,
    ) -> Outcome:
        """Gives an order a `price` and a total `quantity` that includes its fills.

        The order keeps its id unless `new_order_id` names another.
        """
        return await self._submit_request(
            Replace,
            symbol,
            order_id=order_id,
            new_order_id=order_id if new_order_id is None else new_order_id,
            side=side,
            quantity=quantity,
            price=price,
        )

    async def cancel_order(self, symbol: str, side: Side, order_id: int) -> Outcome:
        """Removes the open quantity of an order."""
        return await self._submit_request(Cancel, symbol, order_id=order_id, side=side)

    async def fetch_order_status(self, symbol: str, order_id: int) -> Outcome:
        """Returns `OrderStatus` for a live order, and `Rejected` for any other."""
        return await self._submit_request(OrderStatusRequest, symbol, order_id=order_id)

    async def fetch_open_orders(self, symbol: str | None = None) -> list[OrderStatus]:
        """Returns the session's live orders in `symbol`, or in all instruments.

        Raises `LotusError` if a partition does not list its orders. It is safe to repeat.
        """
        symbols = await self._list_wildcards() if symbol is None else [symbol]
        requests = self._submit_requests(MassStatusRequest, symbols, side=OptionalSide.NONE)
        listings = await asyncio.gather(*map(self._receive_listing, symbols, requests))
        return [order for listing in listings for order in listing]

    async def _receive_listing(
        self, symbol: str, request: asyncio.Future[Outcome]
    ) -> list[OrderStatus]:
        outcome = await request
        listing = self._ledger.listings.pop(getattr(outcome, "request_id", 0), [])
        if isinstance(outcome, OrderStatus):
            return [*(it for it in listing if isinstance(it, OrderStatus)), outcome]
        if isinstance(outcome, Rejected) and outcome.reason is RejectReason.UNKNOWN_ORDER:
            return []
        raise LotusError(f"the orders in {symbol} were not listed: {outcome}")

    async def cancel_all_orders(
        self,
        symbol: str | None = None,
        *,
        side: Side | None = None,
        scope: CancelScope = CancelScope.SESSION,
    ) -> list[Outcome]:
        """Cancels the orders in `symbol`, or in all instruments with one outcome per partition.

        It is complete only if every outcome is `MassCanceled`. It is safe to repeat.
        """
        optional_side = OptionalSide.NONE if side is None else OptionalSide[side.name]
        symbols = await self._list_wildcards() if symbol is None else [symbol]
        requests = self._submit_requests(MassCancel, symbols, scope=scope, side=optional_side)
        return await asyncio.gather(*requests)

    async def send_quotes(self, entries: Iterable[MassQuoteEntry]) -> list[QuoteResult]:
        """Sets the session's quotes, with one result for each partition and 256 entries.

        A quantity is the open one, and 0 removes that side. No quote trades on entry.
        """
        await self._list_wildcards()
        # An invalid value fails the call before any part is sent, and no part spends its lifetime
        # waiting for the encoding of the others.
        parts = list(map(EncodedEntries, split_entries(entries, self._ledger.get_partition)))
        symbols = [entry.symbol for part in parts for entry in part]
        check_distinct_keys(symbols)
        if self._connection is not None:
            self._connection.state_names(symbols)
        requests = self._submit_batch(MassQuote, [{"entries": part} for part in parts])
        return await asyncio.gather(*map(self._receive_quote_result, parts, requests))

    async def _receive_quote_result(
        self, entries: tuple[MassQuoteEntry, ...], request: asyncio.Future[Outcome]
    ) -> QuoteResult:
        outcome = await request
        listing = self._ledger.listings.pop(getattr(outcome, "request_id", 0), [])
        rejections = tuple(it for it in listing if isinstance(it, QuoteRejected))
        return QuoteResult(entries, outcome, rejections)

    async def cancel_quotes(self, symbol: str | None = None) -> list[Outcome]:
        """Like `cancel_all_orders`, for the session's quotes only."""
        return await self.cancel_all_orders(symbol, scope=CancelScope.QUOTES)

    async def set_quote_limits(
        self,
        symbol: str | None = None,
        *,
        window_ms: int,
        max_fill_count: int = 0,
        max_quantity: int = 0,
        max_notional: int = 0,
    ) -> list[Outcome]:
        """Sets the firm's quote protection in the product of `symbol`, or its default everywhere.

        It is complete only if every outcome is `QuoteProtectionState`. It is safe to repeat.
        """
        requests = self._submit_requests(
            SetQuoteLimits,
            await self._list_wildcards() if symbol is None else [symbol],
            window_ms=window_ms,
            max_fill_count=max_fill_count,
            max_quantity=max_quantity,
            max_notional=max_notional,
        )
        return await asyncio.gather(*requests)

    async def reset_quote_protection(self, symbol: str, trigger_id: int = 0) -> Outcome:
        """Clears the trigger `trigger_id` in the product of `symbol`, and returns the state."""
        return await self._submit_request(ResetQuoteProtection, symbol, trigger_id=trigger_id)

    async def set_kill_switch(self, is_engaged: bool, *, risk_group: int = 0) -> list[Outcome]:
        """Engages or releases a kill switch, with one outcome per partition.

        That is the firm's switch for `risk_group`, or else that of the login's group or firm.


        It is complete only if every outcome is `KillSwitchState`. It is safe to repeat.
        """
        symbols = await self._list_wildcards()
        if risk_group:
            requests = self._submit_requests(
                GroupKillSwitch, symbols, risk_group=risk_group, is_engaged=is_engaged
            )
        else:
            requests = self._submit_requests(KillSwitch, symbols, is_engaged=is_engaged)
        return await asyncio.gather(*requests)

    async def set_limit(self, kind: LimitKind, value: int, *, risk_group: int = 0) -> list[Outcome]:
        """Sets one limit of `risk_group` or the firm, or with a `value` of 0 removes it.

        It is complete only if every partition's outcome is `RiskState`. It is safe to repeat.
        """
        symbols = await self._list_wildcards()
        requests = self._submit_requests(
            SetLimit, symbols, risk_group=risk_group, kind=kind, value=value
        )
        return await asyncio.gather(*requests)

    async def fetch_risk_states(self, *, risk_group: int = 0) -> list[Outcome]:
        """Returns one outcome per partition, which is a `RiskState` unless it failed.

        Add the `*_excess` of each value, which is 0 unless the value exceeds 64 bits.
        """
        symbols = await self._list_wildcards()
        requests = self._submit_requests(RiskStatusRequest, symbols, risk_group=risk_group)
        return await asyncio.gather(*requests)

    async def fetch_kill_switches(self) -> list[Outcome]:
        """Returns one outcome per partition, which is a `KillSwitchState` unless it failed."""
        symbols = await self._list_wildcards()
        return await asyncio.gather(*self._submit_requests(KillSwitchStatusRequest, symbols))

    async def _list_wildcards(self) -> list[str]:
        """Suspends only before the first login, which tells the number of partitions."""
        if not self._ledger.last_report_numbers:
            await self._wait_for_login()
        return [f"*{partition}" for partition in range(len(self._ledger.last_report_numbers))]
