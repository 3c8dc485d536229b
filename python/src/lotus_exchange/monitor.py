"""Decides when a logged-in session leaves its gateway."""

import asyncio
import random
import time
from collections.abc import Callable, Coroutine

from .attempts import Attempt
from .codec import Message
from .connection import Connection, ConnectionOptions, format_address, is_temporary
from .gateways import Gateway, GatewayDirectory, Silence
from .ledger import Ledger
from .messages import GatewayList, Heartbeat, MoveRequest, Probe, Refused, RefuseReason, Report

_STEP_COUNT = 4
_SILENCE_MARGIN = 0.002
_POLL_INTERVAL = 0.001
_MOVE_RETRY_DELAYS = (0.02, 0.06)
_RETURN_DELAYS = (5.0, 15.0)


class MoveError(ConnectionError):
    """The session has left its gateway. A planned move has a `target` that is already connected."""

    def __init__(self, text: str, target: tuple[Gateway, Connection] | None = None) -> None:
        super().__init__(text)
        self.target = target


async def probe_gateway(
    options: ConnectionOptions, gateway: Gateway, timeout: float
) -> Connection | None:
    """Returns a connection to `gateway` if it is ready. Only one session tests a failed one."""
    if gateway.is_probed and not gateway.is_healthy():
        return None
    gateway.is_probed, connection = True, None
    try:
        async with Attempt(options, is_urgent=False).run_with_timeout(timeout):
            connection = await Connection.open(options, gateway.address)
            connection.send_message(Probe())
            await connection.expect_message(Heartbeat)
    except BaseException as error:
        if connection is not None:
            connection.close()
        if not isinstance(error, Exception) or not is_temporary(error):
            raise
        is_suspected = gateway.silence >= Silence.SUSPECTED
        gateway.record_failure(Silence.ABANDONED if is_suspected else Silence.NONE)
        return None
    finally:
        gateway.is_probed = False
    gateway.record_readiness()
    return connection


class GatewayMonitor:
    """Watches one connection, and fails it with `MoveError` when the session should move."""

    def __init__(
        self,
        options: ConnectionOptions,
        directory: GatewayDirectory,
        gateway: Gateway,
        connection: Connection,
        ledger: Ledger,
        order_deadline: float,
        round_trip: float,
    ) -> None:
        self.is_leaving = False
        """New requests must wait for the next connection."""
        self._options, self._directory, self._gateway = options, directory, gateway
        self._connection, self._ledger = connection, ledger
        self._order_deadline, self._round_trip = order_deadline, round_trip
        self._tasks: dict[object, asyncio.Task[None]] = {}
        self._start_task(self._follow_other_sessions)

    def close(self) -> None:
        """Stops watching."""
        for task in self._tasks.values():
            task.cancel()

    def schedule_return(self, first_gateway: Gateway) -> None:
        """Moves the session to `first_gateway` once that is ready. Random delays set the pace."""

        async def return_session() -> None:
            while not self.is_leaving:
                await asyncio.sleep(random.uniform(*_RETURN_DELAYS))
                if first_gateway.is_listed:
                    await self._attempt_move(first_gateway)

        self._start_task(return_session)

    def watch_requests(self) -> None:
        """Detects silence for as long as a request has no outcome."""
        self._start_task(self._detect_silence)
        self._start_task(self._detect_missing_response)

    def handle_message(self, message: Message) -> None:
        """Records what `message` shows about the gateways."""
        self._gateway.record_input()
        if self._connection.find_unanswered_heartbeat() is not None:
            self._start_task(self._detect_missing_response)
        if isinstance(message, Report):
            if getattr(message, "request_id", None):
                self._gateway.record_success()
        elif isinstance(message, Refused):
            if message.reason in (RefuseReason.UNAVAILABLE, RefuseReason.DEADLINE_EXPIRED):
                self._gateway.record_refusal(self._order_deadline)
        elif isinstance(message, Heartbeat):
            self._round_trip = (time.monotonic_ns() - message.client_time) / 1e9
        elif isinstance(message, GatewayList):
            addresses = list(map(format_address, message.addresses))
            self._directory.update_listing(self._gateway, addresses)
        elif isinstance(message, MoveRequest):
            self._gateway.record_failure()
            self._start_task(self._move_on_request)

    def _start_task(self, function: Callable[[], Coroutine[object, object, None]]) -> None:
        if function not in self._tasks or self._tasks[function].done():
            self._tasks[function] = asyncio.create_task(function())

    def leave_failed_gateway(self) -> bool:
        """Leaves the gateway if it is silent or refusing. Returns `is_leaving`."""
        if not self.is_leaving and self._directory.should_leave(self._gateway):
            self.is_leaving = True
            cause = "refuses every request" if self._gateway.is_refusing else "is silent"
            self._connection.fail(MoveError(f"the gateway {cause}"))
        return self.is_leaving

    async def _detect_silence(self) -> None:
        # The first step only notices a late response, which a live gateway sends within the others.
        silent_step_count = 0
        while self._ledger.has_requests() and not self.leave_failed_gateway():
            bound = 2 * self._order_deadline + 2 * self._round_trip + _SILENCE_MARGIN
            bound = max(bound, self._options.response_timeout / 17)
            step, start_time = bound / (_STEP_COUNT - 1), time.monotonic()
            input_count = self._gateway.input_count
            await asyncio.sleep(step)
            has_stalled = time.monotonic() - start_time > 2 * step
            has_input = input_count != self._gateway.input_count
            if has_stalled or has_input or not self._ledger.is_awaiting_response():
                silent_step_count = 0
            else:
                silent_step_count += 1
                is_suspected = silent_step_count >= _STEP_COUNT
                self._gateway.record_failure(Silence.SUSPECTED if is_suspected else Silence.OVERDUE)

    def _find_awaited_message(self) -> tuple[str, int] | None:
        if (request_id := self._ledger.find_unanswered_request()) is not None:
            return "request", request_id
        client_time = self._connection.find_unanswered_heartbeat()
        return None if client_time is None else ("heartbeat", client_time)

    async def _detect_missing_response(self) -> None:
        """Times the oldest unanswered message. Other input does not show that it has arrived."""
        timeout = self._options.response_timeout + 2 * self._order_deadline
        previous, step_count = None, 0
        while not self.is_leaving and (awaited := self._find_awaited_message()) is not None:
            if awaited != previous:
                previous, step_count = awaited, 0
            elif not self._connection.has_unread_input():
                step_count += 1
            if step_count == _STEP_COUNT:
                self.is_leaving = True
                error = TimeoutError(f"a {awaited[0]} had no response within {timeout:g} s")
                self._connection.fail(error)
            await asyncio.sleep(timeout / _STEP_COUNT)

    async def _follow_other_sessions(self) -> None:
        while not self.is_leaving:
            await asyncio.sleep(self._options.response_timeout)
            if self._gateway.silence == Silence.ABANDONED:
                await asyncio.sleep(self._directory.reserve_idle_login())
                self.leave_failed_gateway()

    async def _move_on_request(self) -> None:
        # The first attempt ignores health, and so finds a gateway that has just restarted.
        targets = self._directory.list_others(self._gateway)
        while targets and not self.is_leaving:
            await self._attempt_move(targets[0])
            await asyncio.sleep(random.uniform(*_MOVE_RETRY_DELAYS))
            targets = [self._directory.select_next_gateway(self._gateway)]

    async def _attempt_move(self, target: Gateway) -> None:
        connection = await probe_gateway(self._options, target, self._options.login_timeout / 2)
        if connection is None:
            return
        self.is_leaving = True
        deadline = time.monotonic() + self._order_deadline / 2
        try:
            while self._ledger.has_requests() and time.monotonic() < deadline:
                await asyncio.sleep(_POLL_INTERVAL)
        except asyncio.CancelledError:
            connection.close()
            raise
        self._connection.fail(MoveError("planned move", (target, connection)))
