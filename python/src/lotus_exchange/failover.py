"""Keeps an order session logged in at some gateway."""

import asyncio
import itertools
import random
import time
from collections.abc import Callable
from contextlib import AsyncExitStack, closing, suppress

from .client import Client
from .clock import GatewayClock
from .codec import Message
from .connection import Backoff, Connection, ConnectionOptions, is_temporary
from .errors import LoggedOutError, LotusError
from .events import Disconnected, LoggedIn, Outcome, SessionEvent, SessionPosition
from .ledger import Ledger
from .messages import (
    PROTOCOL_VERSION,
    GenerationStarted,
    Heartbeat,
    Login,
    LoginAccepted,
    LogoutReason,
    LogoutRequest,
    NewOrder,
    Refused,
    RefuseReason,
    Replace,
    Report,
    ReportsExpired,
)

_MAX_QUEUED_EVENTS = 1 << 20
_MAX_HEARTBEAT_INTERVAL = 1.0
_RETRY_AFTER_US = 10_000


class FailoverSession(Client[SessionEvent]):
    """The connection logic of `Session`, which documents the parameters."""

    def __init__(
        self,
        options: ConnectionOptions,
        *,
        position: SessionPosition | None = None,
        cancel_on_disconnect: bool = True,
        disconnect_grace_period: float | None = None,
        is_auxiliary: bool = False,
        order_lifetime: float | None = None,
    ) -> None:
        if disconnect_grace_period is not None and not 1 <= disconnect_grace_period <= 3600:
            raise ValueError(
                f"disconnect_grace_period is {disconnect_grace_period}, expected 1 to 3600 seconds"
            )
        super().__init__(options)
        self._ledger = Ledger(position or SessionPosition())
        self._delivered_numbers = dict(enumerate(self._ledger.last_report_numbers))
        self._cancel_on_disconnect = cancel_on_disconnect
        self._grace_period_ms = round((disconnect_grace_period or 0) * 1000)
        self._is_auxiliary = is_auxiliary
        self._order_lifetime_ns = None if order_lifetime is None else round(order_lifetime * 1e9)
        self._connection: Connection | None = None
        self._clock = GatewayClock(0, 0)
        self._order_deadline_ns = 0
        self._has_raised_epoch = False
        self._is_logging_out = False

    def get_position(self) -> SessionPosition:
        """Returns the position after the events received so far. Save it after handling them."""
        partitions = range(len(self._ledger.last_report_numbers))
        numbers = [self._delivered_numbers.get(partition, 0) for partition in partitions]
        return SessionPosition(self._ledger.login_epoch, self._ledger.last_request_id, numbers)

    async def close(self) -> None:
        """Logs out. Requests without an outcome raise `InDoubtError`."""
        self._is_logging_out = True
        try:
            if self._connection is not None:
                self._connection.send_message(LogoutRequest())
                with suppress(TimeoutError, LotusError):
                    async with asyncio.timeout(self._options.login_timeout):
                        await self._wait_until(lambda: self._connection is None)
        finally:
            await super().close()

    async def _submit_request(
        self, request_class: Callable[..., Message], symbol: str, **values: object
    ) -> Outcome:
        expiry = 0
        if request_class in (NewOrder, Replace):
            lifetime_ns = self._order_lifetime_ns or 2 * self._order_deadline_ns
            end_time_ns = time.monotonic_ns() + lifetime_ns
            try:
                async with asyncio.timeout(None if self._is_logged_in() else lifetime_ns / 1e9):
                    await self._wait_for_login()
            except TimeoutError:
                return self._refuse_unsent_request()
            expiry = max(self._clock.convert_time(end_time_ns), 1)
        else:
            await self._wait_for_login()
        assert self._connection is not None
        request_id = self._ledger.last_request_id + 1
        request = request_class(request_id=request_id, symbol=symbol, expiry=expiry, **values)
        self._connection.send_message(request)
        outcome: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        self._ledger.add_request(request_id, symbol, outcome)
        return await outcome

    def _refuse_unsent_request(self) -> Refused:
        self._ledger.last_request_id += 1
        return Refused(
            request_id=self._ledger.last_request_id,
            retry_after_us=_RETRY_AFTER_US,
            reason=RefuseReason.UNAVAILABLE,
        )

    def _is_logged_in(self) -> bool:
        return self._connection is not None and not self._is_logging_out

    def _record_delivery(self, event: SessionEvent) -> None:
        if isinstance(event, Report):
            self._delivered_numbers[self._ledger.get_partition(event.symbol)] = event.number
        elif isinstance(event, ReportsExpired):
            self._delivered_numbers[event.partition] = event.last_report_number
        elif isinstance(event, GenerationStarted):
            self._delivered_numbers[event.partition] = event.generation

    def _stop(self, cause: Exception) -> None:
        super()._stop(cause)
        self._ledger.abandon_requests(cause)

    async def _connect(self) -> None:
        addresses, backoff = self._options.addresses, Backoff()
        # Sessions start at different gateways, and those of a failed one spread over the others.
        first_index = self._options.credentials.session % len(addresses)
        others = [*addresses[:first_index], *addresses[first_index + 1 :]]
        random.shuffle(others)
        for address in itertools.cycle([addresses[first_index], *others]):
            try:
                await self._run_connection(address)
            except Exception as error:
                was_logged_in, self._connection = self._is_logged_in(), None
                self._last_failure = f"{address}: {error!r}"
                self._state_changed.set()
                if self._is_logging_out:
                    return
                if not (is_temporary(error) or self._adopt_winning_epoch(error)):
                    raise
                if was_logged_in:
                    self._queue_event(Disconnected(address, error))
            await asyncio.sleep(backoff.record_failure())

    def _adopt_winning_epoch(self, error: Exception) -> bool:
        """Returns whether `error` shows only that an earlier client's clock was ahead."""
        if not isinstance(error, LoggedOutError) or error.logout.reason != LogoutReason.SUPERSEDED:
            return False
        if self._ledger.has_attached or self._has_raised_epoch:
            return False
        self._ledger.login_epoch = max(self._ledger.login_epoch, error.logout.value)
        self._has_raised_epoch = True
        return True

    async def _run_connection(self, address: str) -> None:
        async with AsyncExitStack() as stack:
            async with asyncio.timeout(self._options.login_timeout):
                connection = await Connection.open(self._options, address)
                stack.enter_context(closing(connection))
                accepted = await self._log_in(connection)
            self._connection = connection
            self._queue_event(LoggedIn(address, accepted.firm, accepted.partition_count))
            while len(self._events) < _MAX_QUEUED_EVENTS:
                message = await connection.receive_message()
                if isinstance(message, Heartbeat):
                    self._clock.add_sample(message.client_time, message.gateway_time)
                elif (event := self._ledger.handle_message(message)) is not None:
                    self._queue_event(event)
            raise LotusError(f"{len(self._events)} events are queued; call receive_event")

    async def _log_in(self, connection: Connection) -> LoginAccepted:
        partitions, send_time_ns = self._ledger.begin_login(), time.monotonic_ns()
        login = Login(
            protocol_version=PROTOCOL_VERSION,
            session=self._options.credentials.session,
            secret=self._options.credentials.get_secret_bytes(),
            login_epoch=self._ledger.login_epoch,
            cancel_on_disconnect=self._cancel_on_disconnect,
            is_auxiliary=self._is_auxiliary,
            disconnect_grace_period_ms=self._grace_period_ms,
            partitions=partitions,
        )
        connection.send_message(login)
        accepted = await connection.expect_message(LoginAccepted)
        self._ledger.accept_login(accepted.partition_count)
        self._clock = GatewayClock(send_time_ns, accepted.gateway_time)
        self._order_deadline_ns = accepted.order_deadline_ns
        interval = min(accepted.heartbeat_interval_ms / 2000, _MAX_HEARTBEAT_INTERVAL)
        connection.start_heartbeats(interval, self._options.response_timeout)
        return accepted
