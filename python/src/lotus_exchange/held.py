"""Requests that wait while their session changes gateways. None of them has been sent."""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from .events import Outcome
from .messages import (
    Cancel,
    GroupKillSwitch,
    KillSwitch,
    KillSwitchStatusRequest,
    MassCancel,
    MassQuote,
    MassStatusRequest,
    NewOrder,
    OrderStatusRequest,
    Refused,
    RefuseReason,
    Replace,
    ResetQuoteProtection,
    RiskStatusRequest,
    SetLimit,
    SetQuoteLimits,
)

Request = (
    NewOrder
    | Replace
    | Cancel
    | MassCancel
    | KillSwitch
    | KillSwitchStatusRequest
    | OrderStatusRequest
    | MassStatusRequest
    | MassQuote
    | SetQuoteLimits
    | ResetQuoteProtection
    | GroupKillSwitch
    | SetLimit
    | RiskStatusRequest
)

_RETRY_AFTER_US = 10_000


def refuse_request(request: Request, outcome: asyncio.Future[Outcome]) -> None:
    """Gives a request that was never sent its retryable outcome."""
    if not outcome.cancelled():
        refusal = Refused(
            request_id=request.request_id,
            retry_after_us=_RETRY_AFTER_US,
            reason=RefuseReason.UNAVAILABLE,
        )
        outcome.set_result(refusal)


@dataclass(eq=False)
class RequestBatch:
    """The requests of one call, which are sent together or not at all."""

    expiry_ns: int | None
    """The end of their lifetime on the local monotonic clock."""
    requests: list[tuple[Request, asyncio.Future[Outcome]]] = field(default_factory=list)


class HeldRequests:
    """Batches in the order of their calls. A batch is removed before its caller gets a result."""

    def __init__(self, timeout: float, create_timeout_error: Callable[[], Exception]) -> None:
        self._timeout, self._create_timeout_error = timeout, create_timeout_error
        self._timers: dict[RequestBatch, asyncio.TimerHandle] = {}

    def has_requests(self) -> bool:
        """Returns whether a request is held."""
        return bool(self._timers)

    def add_batch(self, batch: RequestBatch) -> None:
        """Holds `batch` until its lifetime or the timeout ends."""
        loop = asyncio.get_running_loop()
        lifetime = ((batch.expiry_ns or math.inf) - time.monotonic_ns()) / 1e9
        if lifetime <= self._timeout:
            timer = loop.call_later(lifetime, self._refuse_batch, batch)
        else:
            timer = loop.call_later(
                self._timeout, lambda: self._fail_batch(batch, self._create_timeout_error())
            )
        self._timers[batch] = timer

    def take_batches(self) -> list[RequestBatch]:
        """Removes all batches, and returns those whose lifetime has not ended."""
        batches = []
        for batch in list(self._timers):
            if batch.expiry_ns is not None and batch.expiry_ns <= time.monotonic_ns():
                self._refuse_batch(batch)
            else:
                self._timers.pop(batch).cancel()
                batches.append(batch)
        return batches

    def fail_requests(self, error: Exception) -> None:
        """Makes every waiting call raise `error`."""
        for batch in list(self._timers):
            self._fail_batch(batch, error)

    def _refuse_batch(self, batch: RequestBatch) -> None:
        self._timers.pop(batch).cancel()
        for request, outcome in batch.requests:
            refuse_request(request, outcome)

    def _fail_batch(self, batch: RequestBatch, error: Exception) -> None:
        self._timers.pop(batch).cancel()
        for _, outcome in batch.requests:
            if not outcome.cancelled():
                outcome.set_exception(error)
