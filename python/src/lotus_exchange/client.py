"""What sessions and subscribers share: background tasks, the event queue and stopping."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Generic, Self, TypeVar

from .connection import ConnectionOptions
from .errors import NotConnectedError

Event = TypeVar("Event")

BACKLOG_LENGTH = 1 << 16
"""The number of queued events at which a client's reader waits for the application."""
# How long the application may take queued events before the other tasks run.
_YIELD_INTERVAL = 0.002


class _ClosedError(NotConnectedError):
    """The application has closed the client."""


class Client(Generic[Event]):
    """An asynchronous context manager, and an iterator over its events."""

    def __init__(self, options: ConnectionOptions) -> None:
        self._options = options
        self._events: deque[Event] = deque()
        self._tasks: set[asyncio.Task[None]] = set()
        self._state_changed = asyncio.Event()
        self._stop_cause: Exception | None = None
        self._last_failure = "none"
        self._next_yield_time = 0.0
        self._yielding_call_count = 0

    async def __aenter__(self) -> Self:
        # An unreadable CA file must fail here, and not as a connection error that is retried.
        _ = self._options.ssl_context
        self._start_task(self._connect())
        try:
            await self._wait_for_login()
        except BaseException:
            await self.close()
            raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        try:
            return await self.receive_event()
        except _ClosedError:
            raise StopAsyncIteration from None

    async def receive_event(self) -> Event:
        """Returns the next event. After the last one, raises the error that stopped the client.

        Cancelling the call loses no event.
        """
        if self._events and time.monotonic() >= self._next_yield_time:
            await self._yield_to_event_loop()
        await self._wait_until(lambda: bool(self._events))
        event = self._events.popleft()
        self._state_changed.set()
        self._record_delivery(event)
        return event

    async def close(self) -> None:
        """Closes all connections. Queued events can still be received."""
        self._stop(_ClosedError("the client is closed"))
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def _connect(self) -> None:
        raise NotImplementedError

    def _is_logged_in(self) -> bool:
        raise NotImplementedError

    def _is_ready(self) -> bool:
        """Returns whether the application may start to use the client."""
        return self._is_logged_in()

    def _record_delivery(self, event: Event) -> None:
        """Updates the state that reflects the events that the application has received."""

    def _start_task(self, coroutine: Coroutine[object, object, None]) -> None:
        def finish_task(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            if not task.cancelled() and isinstance(error := task.exception(), Exception):
                self._stop(error)

        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(finish_task)

    def _stop(self, cause: Exception) -> None:
        self._stop_cause = self._stop_cause or cause
        self._state_changed.set()
        for task in self._tasks:
            task.cancel()

    def _queue_event(self, event: Event) -> None:
        self._events.append(event)
        self._state_changed.set()

    async def _yield_to_event_loop(self) -> None:
        self._yielding_call_count += 1
        try:
            await asyncio.sleep(0)
        finally:
            self._yielding_call_count -= 1
        self._next_yield_time = time.monotonic() + _YIELD_INTERVAL

    async def _wait_until(self, condition: Callable[[], bool]) -> None:
        while not condition():
            if self._stop_cause is not None:
                raise self._stop_cause
            self._state_changed.clear()
            await self._state_changed.wait()

    async def _wait_for_login(self) -> None:
        try:
            async with asyncio.timeout(self._options.connect_timeout):
                await self._wait_until(lambda: self._stop_cause is None and self._is_ready())
        except TimeoutError:
            raise self._create_timeout_error() from None

    def _create_timeout_error(self) -> NotConnectedError:
        timeout = self._options.connect_timeout
        return NotConnectedError(f"no login within {timeout} s; last failure: {self._last_failure}")
