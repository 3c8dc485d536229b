"""Limits the TLS connection attempts that are in progress on one event loop.

Otherwise the handshakes delay each other beyond the login timeout, and their retries keep it so.
"""

import asyncio
from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from weakref import WeakValueDictionary

from .connection import ConnectionOptions

_MAX_ATTEMPT_COUNT = 16
# An older attempt no longer counts, so that a silent node cannot block the others for long.
_MAX_ATTEMPT_AGE = 0.1


class _AttemptWindow:
    """Resolves the `admission` of each attempt when it may start."""

    def __init__(self) -> None:
        self._active: set[asyncio.Future[None]] = set()
        self._urgent_queue: deque[asyncio.Future[None]] = deque()
        self._idle_queue: deque[asyncio.Future[None]] = deque()

    def queue_attempt(self, admission: asyncio.Future[None], is_urgent: bool) -> None:
        (self._urgent_queue if is_urgent else self._idle_queue).append(admission)
        self._admit_attempts()

    def end_attempt(self, admission: asyncio.Future[None]) -> None:
        self._active.discard(admission)
        self._admit_attempts()

    def _admit_attempts(self) -> None:
        while len(self._active) < _MAX_ATTEMPT_COUNT and (self._urgent_queue or self._idle_queue):
            admission = (self._urgent_queue or self._idle_queue).popleft()
            if not admission.done():
                admission.set_result(None)
                self._active.add(admission)
                admission.get_loop().call_later(_MAX_ATTEMPT_AGE, self.end_attempt, admission)


_WINDOWS: WeakValueDictionary[asyncio.AbstractEventLoop, _AttemptWindow] = WeakValueDictionary()


class Attempt:
    """One attempt to connect and to get the node's first response."""

    def __init__(self, options: ConnectionOptions, is_urgent: bool) -> None:
        loop = asyncio.get_running_loop()
        self._window = _WINDOWS.setdefault(loop, _AttemptWindow())
        self._is_urgent = is_urgent
        self._admission: asyncio.Future[None] = loop.create_future()
        if options.ssl_context is None:
            self._admission.set_result(None)

    def raise_priority(self) -> None:
        """Moves a waiting attempt ahead of those that are not urgent."""
        if not self._is_urgent:
            self._is_urgent = True
            self._window.queue_attempt(self._admission, is_urgent=True)

    @asynccontextmanager
    async def run_with_timeout(self, timeout: float) -> AsyncIterator[None]:
        """Waits until the attempt may start, and then allows the block `timeout` seconds."""
        self._window.queue_attempt(self._admission, self._is_urgent)
        try:
            await self._admission
            async with asyncio.timeout(timeout):
                yield
        finally:
            self._window.end_attempt(self._admission)
