"""Keeps an order session logged in at some gateway."""

import asyncio
import sys
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import AsyncExitStack, closing, suppress
from dataclasses import replace

from .attempts import Attempt
from .client import BACKLOG_LENGTH, Client
from .clock import LOGIN_TOLERANCE_NS, GatewayClock
from .codec import Message, encode_message
from .connection import Backoff, Connection, ConnectionOptions, is_temporary
from .errors import LoggedOutError, LotusError
from .events import Disconnected, LoggedIn, Outcome, SessionEvent, SessionPosition
from .gateways import Gateway, Silence, get_directory
from .held import HeldRequests, Request, RequestBatch, refuse_request
from .ledger import Ledger
from .messages import (
    PROTOCOL_VERSION,
    GatewayList,
    GenerationStarted,
    Heartbeat,
    Login,
    LoginAccepted,
    LogoutReason,
    LogoutRequest,
    MassQuote,
    MoveRequest,
    NewOrder,
    NewOrderWithTerms,
    Replace,
    ReplayComplete,
    Report,
    ReportsExpired,
)
from .monitor import GatewayMonitor, MoveError, probe_gateway

_MAX_QUEUED_EVENTS = 1 << 20
_MAX_HEARTBEAT_INTERVAL = 1.0
_MOVE_ALL_SESSIONS = 1
# A request skips a backoff up to this length, which covers three consecutive failures.
_MAX_SKIPPED_BACKOFF = 0.02
# A partition that has not started after a failover's time and an order deadline is unavailable.
_START_TIMEOUT = 1.0


def _list_symbols(request: Request) -> list[str]:
    if isinstance(request, MassQuote):
        return [entry.symbol for entry in request.entries]
    return [request.symbol]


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
        skips_replay: bool = False,
        order_lifetime: float | None = None,
    ) -> None:
        if disconnect_grace_period is not None and not 1 <= disconnect_grace_period <= 3600:
            raise ValueError(
                f"disconnect_grace_period is {disconnect_grace_period}, expected 1 to 3600 seconds"
            )
        super().__init__(options)
        start = position or SessionPosition()
        self._ledger = Ledger(start, skips_replay)
        self._accepted_epoch = start.login_epoch
        self._has_start_timed_out = False
        self._site_epoch, self._site_proof = start.site_epoch, start.site_proof
        self._delivered_numbers = dict(enumerate(self._ledger.last_report_numbers))
        self._delivered_generation_ids = dict(self._ledger.generation_ids)
        self._cancel_on_disconnect = cancel_on_disconnect
        self._grace_period_ms = round((disconnect_grace_period or 0) * 1000)
        self._is_auxiliary = is_auxiliary
        self._order_lifetime_ns = None if order_lifetime is None else round(order_lifetime * 1e9)
        self._connection: Connection | None = None
        self._monitor: GatewayMonitor | None = None
        self._directory = get_directory(options.addresses)
        self._held = HeldRequests(options.connect_timeout, self._create_timeout_error)
        self._has_waiting_request = asyncio.Event()
        self._attempt: Attempt | None = None
        self._clock = GatewayClock(0, 0, 0)
        self._shortest_exchange_ns = sys.maxsize
        self._is_link_measured = False
        self._order_deadline_ns = 0
        self._has_raised_epoch = False
        self._is_logging_out = False
        self._confirmed_names: set[str] = set()

    def get_position(self) -> SessionPosition:
        """Returns the position after the events received so far. Save it after handling them."""
        partitions = range(len(self._ledger.last_report_numbers))
        numbers = [self._delivered_numbers.get(partition, 0) for partition in partitions]
        ids = self._delivered_generation_ids
        generation_ids = [ids.get(partition, 0) for partition in partitions] if ids else ()
        return SessionPosition(
            self._accepted_epoch,
            self._ledger.last_request_id,
            numbers,
            generation_ids,
            self._site_epoch,
            self._site_proof,
            tuple(sorted(self._ledger.unstarted_partitions)),
        )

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

    def _submit_request(
        self, request_class: Callable[..., Request], symbol: str, **values: object
    ) -> asyncio.Future[Outcome]:
        return self._submit_requests(request_class, [symbol], **values)[0]

    def _submit_requests(
        self, request_class: Callable[..., Request], symbols: Iterable[str], **values: object
    ) -> list[asyncio.Future[Outcome]]:
        return self._submit_batch(request_class, [{"symbol": it, **values} for it in symbols])

    def _submit_batch(
        self, request_class: Callable[..., Request], fields: Iterable[Mapping[str, object]]
    ) -> list[asyncio.Future[Outcome]]:
        """Sends or holds a request per `fields`. It never suspends, so calls keep their order."""
        if self._stop_cause is not None:
            raise self._stop_cause
        if self._monitor is not None:
            self._monitor.leave_failed_gateway()
        batch, expiry = RequestBatch(expiry_ns=None), 0
        if request_class in (NewOrder, NewOrderWithTerms, Replace, MassQuote):
            lifetime_ns = self._order_lifetime_ns or 2 * self._order_deadline_ns
            batch.expiry_ns = time.monotonic_ns() + lifetime_ns
            expiry = max(self._clock.convert_expiry(batch.expiry_ns), 1)
        is_logged_in = self._is_logged_in()
        for values in fields:
            # A held request gets its id from the connection that sends it.
            request_id = self._ledger.assign_request_id() if is_logged_in else 0
            request = request_class(request_id=request_id, expiry=expiry, **values)
            batch.requests.append((request, asyncio.get_running_loop().create_future()))
        if is_logged_in:
            for request, outcome in batch.requests:
                self._send_request(request, outcome)
        else:
            self._hold_batch(batch)
        return [outcome for _, outcome in batch.requests]

    def _send_request(self, request: Request, outcome: asyncio.Future[Outcome]) -> None:
        assert self._connection is not None and self._monitor is not None
        unstarted = self._ledger.unstarted_partitions
        if unstarted and self._ledger.get_request_partition(request) in unstarted:
            # Only a replay from a known number can settle a request whose connection ends.
            self._ledger.renames.record_request(request, None)
            refuse_request(request, outcome)
            return
        if lost_alias := self._ledger.renames.take_lost_alias(request, self._ledger.login_epoch):
            self._connection.send_message(lost_alias)
        self._connection.state_names(_list_symbols(request))
        self._connection.send_message(request)
        self._ledger.add_request(request, outcome)
        self._monitor.watch_requests()

    def _hold_batch(self, batch: RequestBatch) -> None:
        for request, _ in batch.requests:
            # An invalid value must fail its own call, and not the next login.
            encode_message(request)
            # It may be refused before any gateway has it.
            self._ledger.renames.record_request(request, None)
        self._held.add_batch(batch)
        self._has_waiting_request.set()
        if self._attempt is not None:
            self._attempt.raise_priority()

    def _send_held_requests(self) -> None:
        for batch in self._held.take_batches():
            expiry = 0
            if batch.expiry_ns is not None:
                # The upper bound would add the duration of the login to the lifetime.
                expiry = max(self._clock.convert_deadline(batch.expiry_ns), 1)
            for request, outcome in batch.requests:
                request_id = self._ledger.assign_request_id()
                self._send_request(replace(request, request_id=request_id, expiry=expiry), outcome)

    def _is_logged_in(self) -> bool:
        return not (self._monitor is None or self._monitor.is_leaving or self._is_logging_out)

    def _is_ready(self) -> bool:
        # Only a heartbeat tells a slow link from an outage that must lengthen no order's lifetime.
        has_started = not self._ledger.unstarted_partitions or self._has_start_timed_out
        return self._is_logged_in() and self._is_link_measured and has_started

    def _handle_start_timeout(self) -> None:
        self._has_start_timed_out = True
        self._state_changed.set()

    def _record_delivery(self, event: SessionEvent) -> None:
        if isinstance(event, Report):
            self._delivered_numbers[self._ledger.get_partition(event.symbol)] = event.number
        elif isinstance(event, ReportsExpired):
            self._delivered_numbers[event.partition] = event.last_report_number
        elif isinstance(event, GenerationStarted):
            self._delivered_numbers[event.partition] = event.generation
            self._delivered_generation_ids[event.partition] = event.generation_id

    def _stop(self, cause: Exception) -> None:
        super()._stop(cause)
        self._held.fail_requests(cause)
        self._ledger.abandon_requests(cause)

    async def _connect(self) -> None:
        gateway, connection, backoff = self._get_first_gateway(), None, Backoff()
        while True:
            try:
                await self._run_connection(gateway, connection)
            except Exception as error:
                was_logged_in, self._connection, self._monitor = (
                    self._monitor is not None,
                    None,
                    None,
                )
                self._last_failure = f"{gateway.address}: {error!r}"
                self._state_changed.set()
                target = error.target if isinstance(error, MoveError) else None
                if self._is_logging_out:
                    if target is not None:
                        target[1].close()
                    return
                if not (is_temporary(error) or self._adopt_winning_epoch(error)):
                    raise
                if was_logged_in:
                    self._queue_event(Disconnected(gateway.address, error))
                if target is None:
                    self._record_failure(gateway, error)
                if not isinstance(error, MoveError):
                    await self._wait_for_retry(backoff.record_failure())
                gateway, connection = target or (self._directory.select_next_gateway(gateway), None)

    def _get_first_gateway(self) -> Gateway:
        gateways = self._directory.configured_gateways
        return gateways[self._options.credentials.session % len(gateways)]

    def _record_failure(self, gateway: Gateway, error: Exception) -> None:
        async def await_recovery() -> None:
            options = self._options
            if connection := await probe_gateway(options, gateway, options.response_timeout):
                connection.close()

        gateway.record_failure(Silence.OVERDUE if isinstance(error, TimeoutError) else Silence.NONE)
        if isinstance(error, LoggedOutError) and error.logout.reason == LogoutReason.MOVE:
            gateway.is_refusing |= error.logout.value == _MOVE_ALL_SESSIONS
        if gateway.silence == Silence.SUSPECTED and not gateway.is_probed:
            self._start_task(await_recovery())

    async def _wait_for_retry(self, delay: float) -> None:
        """Sessions with a request reconnect at once, and idle ones one after another."""
        if delay > _MAX_SKIPPED_BACKOFF:
            await asyncio.sleep(delay)
        elif not (self._ledger.has_requests() or self._has_waiting_request.is_set()):
            with suppress(TimeoutError):
                async with asyncio.timeout(delay + self._directory.reserve_idle_login()):
                    await self._has_waiting_request.wait()

    def _adopt_winning_epoch(self, error: Exception) -> bool:
        """Returns whether `error` shows only that an earlier client's clock was ahead."""
        if not isinstance(error, LoggedOutError) or error.logout.reason != LogoutReason.SUPERSEDED:
            return False
        if self._ledger.has_attached or self._has_raised_epoch:
            return False
        self._ledger.outrank_epoch(error.logout.value)
        self._has_raised_epoch = True
        return True

    async def _run_connection(self, gateway: Gateway, connection: Connection | None) -> None:
        is_urgent = self._ledger.has_requests() or self._held.has_requests()
        self._attempt = Attempt(self._options, is_urgent or connection is not None)
        async with AsyncExitStack() as stack:
            if connection is not None:
                stack.enter_context(closing(connection))
            async with self._attempt.run_with_timeout(self._options.login_timeout):
                if connection is None:
                    connection = await Connection.open(self._options, gateway.address)
                    stack.enter_context(closing(connection))
                send_time = time.monotonic()
                accepted = await self._log_in(connection)
            gateway.resolved_address = connection.get_peer_address()
            gateway.record_readiness()
            monitor = GatewayMonitor(
                self._options,
                self._directory,
                gateway,
                connection,
                self._ledger,
                order_deadline=accepted.order_deadline_ns / 1e9,
                round_trip=time.monotonic() - send_time,
            )
            self._connection, self._monitor = connection, stack.enter_context(closing(monitor))
            if self._ledger.unstarted_partitions:
                delay = _START_TIMEOUT + accepted.order_deadline_ns / 1e9
                timer = asyncio.get_running_loop().call_later(delay, self._handle_start_timeout)
                stack.callback(timer.cancel)
            self._has_waiting_request.clear()
            self._send_held_requests()
            if gateway is not self._get_first_gateway():
                monitor.schedule_return(self._get_first_gateway())
            self._queue_event(LoggedIn(gateway.address, accepted.firm, accepted.partition_count))
            while len(self._events) < _MAX_QUEUED_EVENTS:
                message = await connection.receive_message(self._should_defer_events)
                monitor.handle_message(message)
                if isinstance(message, Heartbeat):
                    self._clock.add_sample(message.client_time, message.gateway_time)
                    self._record_exchange(message.client_time, is_login=False)
                elif isinstance(message, GatewayList | MoveRequest):
                    continue
                else:
                    self._handle_ledger_message(message)
            raise LotusError(f"{len(self._events)} events are queued; call receive_event")

    def _handle_ledger_message(self, message: Message) -> None:
        unstarted = self._ledger.unstarted_partitions
        if isinstance(message, ReplayComplete) and message.partition in unstarted:
            # No event of the partition precedes its start, so the position has that at once.
            self._delivered_numbers[message.partition] = message.last_report_number
            self._delivered_generation_ids[message.partition] = message.generation_id
        if (event := self._ledger.handle_message(message)) is not None:
            self._queue_event(event)

    def _record_exchange(self, send_time_ns: int, *, is_login: bool) -> None:
        duration_ns = time.monotonic_ns() - send_time_ns
        self._shortest_exchange_ns = min(self._shortest_exchange_ns, duration_ns)
        if not self._is_link_measured and (not is_login or duration_ns <= LOGIN_TOLERANCE_NS):
            self._is_link_measured = True
            self._state_changed.set()

    def _should_defer_events(self) -> bool:
        # The application sets the pace of a long replay, unless it may be waiting for an outcome.
        return len(self._events) >= BACKLOG_LENGTH and (
            self._yielding_call_count > 0 or not self._ledger.has_requests()
        )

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
            skips_replay=self._ledger.is_skipping_replay(),
            site_epoch=self._site_epoch,
            site_proof=self._site_proof,
            partitions=partitions,
        )
        connection.names.confirmed_names = self._confirmed_names
        connection.send_message(login)
        accepted = await connection.expect_message(LoginAccepted)
        self._ledger.accept_login(accepted.partition_count, accepted.first_request_id)
        self._accepted_epoch = login.login_epoch
        if accepted.site_epoch:
            self._site_epoch, self._site_proof = accepted.site_epoch, accepted.site_proof
        self._record_exchange(send_time_ns, is_login=True)
        self._clock = GatewayClock(send_time_ns, accepted.gateway_time, self._shortest_exchange_ns)
        self._order_deadline_ns = accepted.order_deadline_ns
        interval = min(accepted.heartbeat_interval_ms / 2000, _MAX_HEARTBEAT_INTERVAL)
        connection.start_heartbeats(interval, self._options.response_timeout)
        return accepted
