"""Exactly-once accounting of a session's requests and reports, across connections.

A partition's reports are passed on with consecutive numbers. A request is voided only after every
report up to its partition's `ReplayComplete` has been passed on.
"""

import time
from asyncio import Future
from dataclasses import dataclass

from .codec import Message
from .errors import InDoubtError, ProtocolError
from .events import Outcome, SessionEvent, SessionPosition, Voided
from .held import Request
from .messages import (
    GenerationStarted,
    Invalid,
    LoginEntry,
    MassQuote,
    OrderStatus,
    Pending,
    QuoteRejected,
    Refused,
    ReplayComplete,
    Report,
    ReportsExpired,
)
from .renames import Renames
from .values import get_partition

# An earlier program adds 1 to its epoch with each attempt to reconnect, and must stay below.
_EPOCH_MARGIN = 1000


@dataclass
class _Request:
    message: Request
    partition: int
    outcome: Future[Outcome]
    is_pending: bool = False
    is_in_doubt: bool = False
    """It was sent on an earlier connection."""
    has_expired_reports: bool = False
    """A replay has skipped reports that could answer it."""

    def is_unanswered(self) -> bool:
        return not (self.is_pending or self.is_in_doubt)


class Ledger:
    """Resolves the future of each request with its one outcome."""

    def __init__(self, position: SessionPosition, skips_replay: bool = False) -> None:
        self._skips_replay = skips_replay
        self.unstarted_partitions = set(position.unstarted_partitions)
        """Each skips its reports up to its first `ReplayComplete`, and gets no request before."""
        self.login_epoch = 0
        self.outrank_epoch(position.login_epoch)
        self.last_request_id = position.last_request_id
        self.last_report_numbers = list(position.last_report_numbers)
        self.generation_ids = dict(enumerate(position.generation_ids))
        self.has_attached = False
        self.renames = Renames()
        self._replayed_partitions: set[int] = set()
        self._requests: dict[int, _Request] = {}
        self._partial_listings: dict[int, list[OrderStatus | QuoteRejected]] = {}
        self.listings: dict[int, list[OrderStatus | QuoteRejected]] = {}
        """The reports before the outcome of a mass status or a mass quote, by request id."""

    def get_partition(self, symbol: str) -> int:
        """Returns the partition of `symbol`. It needs an earlier `accept_login`."""
        return get_partition(symbol, len(self.last_report_numbers))

    def is_skipping_replay(self) -> bool:
        """Returns whether a partition that the next login omits starts at that login."""
        if self.last_report_numbers:
            return bool(self.unstarted_partitions)
        return self._skips_replay

    def get_request_partition(self, request: Request) -> int:
        """Returns the partition that `request` goes to."""
        target = request.entries[0] if isinstance(request, MassQuote) else request
        return self.get_partition(target.symbol)

    def outrank_epoch(self, epoch: int) -> None:
        """Makes the next login outrank the program that has `epoch`, and its reconnects."""
        self.login_epoch = max(self.login_epoch, epoch + _EPOCH_MARGIN)

    def begin_login(self) -> tuple[LoginEntry, ...]:
        """Raises the epoch for a new connection, and returns the `partitions` of its login."""
        # A reconnect stays below the epoch of any program that has taken the session since.
        min_epoch = 0 if self.has_attached else time.time_ns() // 1000
        self.login_epoch = max(self.login_epoch + 1, min_epoch)
        self._replayed_partitions.clear()
        urgent_partitions = set()
        for request in self._requests.values():
            request.is_in_doubt = True
            urgent_partitions.add(request.partition)
        return tuple(
            LoginEntry(
                partition=index,
                last_report_number=number,
                is_urgent=index in urgent_partitions,
                generation_id=self.generation_ids.get(index, 0),
            )
            for index, number in enumerate(self.last_report_numbers)
            if index not in self.unstarted_partitions
        )

    def accept_login(self, partition_count: int, first_request_id: int) -> None:
        """Records the venue's number of partitions, and the request ids of the new connection."""
        self.last_request_id = first_request_id - 1
        if not self.last_report_numbers:
            self.last_report_numbers = [0] * partition_count
            self.unstarted_partitions = set(range(partition_count if self._skips_replay else 0))
        if (expected_count := len(self.last_report_numbers)) != partition_count:
            raise ValueError(
                f"the position has {expected_count} partitions, but the venue {partition_count}"
            )

    def assign_request_id(self) -> int:
        """Returns the next request id of the current connection."""
        self.last_request_id += 1
        return self.last_request_id

    def add_request(self, request: Request, outcome: Future[Outcome]) -> None:
        """Records a request that was sent on the current connection."""
        partition = self.get_request_partition(request)
        self._requests[request.request_id] = _Request(request, partition, outcome)
        self.renames.record_request(request, self.login_epoch)

    def has_requests(self) -> bool:
        """Returns whether a request has no outcome."""
        return bool(self._requests)

    def is_awaiting_response(self) -> bool:
        """Returns whether a request of this connection has had no response of any kind."""
        return any(request.is_unanswered() for request in reversed(self._requests.values()))

    def find_unanswered_request(self) -> int | None:
        """Returns the id of the oldest such request."""
        return next((key for key, entry in self._requests.items() if entry.is_unanswered()), None)

    def handle_message(self, message: Message) -> SessionEvent | None:
        """Applies `message`, and returns it if it is an event for the application."""
        self.has_attached = self.has_attached or isinstance(
            message, Report | ReplayComplete | ReportsExpired | GenerationStarted
        )
        if isinstance(message, Report):
            self._handle_report(message)
            return message
        if isinstance(message, ReplayComplete):
            self._complete_replay(message)
            return message
        if isinstance(message, ReportsExpired):
            self._skip_reports(message)
            return message
        if isinstance(message, GenerationStarted):
            self._start_generation(message)
            return message
        if isinstance(message, Refused | Invalid) and message.request_id in self._requests:
            self._resolve_request(message.request_id, message)
        elif not isinstance(message, Pending):
            raise ProtocolError(f"unexpected {message}")
        elif message.request_id in self._requests:
            self._requests[message.request_id].is_pending = True
        return None

    def abandon_requests(self, cause: Exception) -> None:
        """Fails every request that has no outcome with `InDoubtError`."""
        for request_id, request in self._requests.items():
            if not request.outcome.cancelled():
                error = InDoubtError(request_id)
                error.__cause__ = cause
                request.outcome.set_exception(error)
        self._requests.clear()

    def _handle_report(self, report: Report) -> None:
        partition = self.get_partition(report.symbol)
        expected_number = self.last_report_numbers[partition] + 1
        if report.number != expected_number:
            raise ProtocolError(f"expected report {expected_number}, but received {report}")
        self.last_report_numbers[partition] = report.number
        request_id = getattr(report, "request_id", None) or 0
        if request_id == 0:
            if isinstance(report, OrderStatus | QuoteRejected):
                self._partial_listings.setdefault(partition, []).append(report)
            return
        listing = self._partial_listings.pop(partition, None)
        request = self._requests.get(request_id)
        # A report that precedes `ReplayComplete` is older than this connection.
        if (
            request is not None
            and request.partition == partition
            and (request.is_in_doubt or partition in self._replayed_partitions)
        ):
            if listing and not request.outcome.cancelled():
                self.listings[request_id] = listing
            self._resolve_request(request_id, report)

    def _skip_reports(self, message: ReportsExpired) -> None:
        partition, numbers = message.partition, self.last_report_numbers
        if partition >= len(numbers) or partition in self._replayed_partitions:
            raise ProtocolError(f"unexpected {message}")
        if message.last_report_number <= numbers[partition]:
            return
        numbers[partition] = message.last_report_number
        self._partial_listings.pop(partition, None)
        for request in self._requests.values():
            request.has_expired_reports |= request.is_in_doubt and request.partition == partition

    def _start_generation(self, message: GenerationStarted) -> None:
        partition, numbers = message.partition, self.last_report_numbers
        if partition >= len(numbers) or numbers[partition] != message.last_number:
            raise ProtocolError(f"unexpected {message}")
        numbers[partition] = message.generation
        self.generation_ids[partition] = message.generation_id
        self._partial_listings.pop(partition, None)

    def _complete_replay(self, message: ReplayComplete) -> None:
        partition, numbers = message.partition, self.last_report_numbers
        if partition in self.unstarted_partitions:
            self.unstarted_partitions.remove(partition)
            numbers[partition] = message.last_report_number
            self.generation_ids[partition] = message.generation_id
        if partition >= len(numbers) or message.last_report_number > numbers[partition]:
            raise ProtocolError(f"reports are missing before {message}")
        self._replayed_partitions.add(partition)
        for request_id, request in list(self._requests.items()):
            if not request.is_in_doubt or request.partition != partition:
                continue
            if not request.has_expired_reports:
                self._resolve_request(request_id, Voided(request_id))
            elif not self._requests.pop(request_id).outcome.cancelled():
                request.outcome.set_exception(InDoubtError(request_id))

    def _resolve_request(self, request_id: int, outcome: Outcome) -> None:
        request = self._requests.pop(request_id)
        self.renames.handle_outcome(request.message, outcome)
        if not request.outcome.cancelled():
            request.outcome.set_result(outcome)
