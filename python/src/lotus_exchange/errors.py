"""Exceptions. No message contains a secret."""

from .messages import Logout


class LotusError(Exception):
    """Base class of this package's exceptions."""


class ProtocolError(LotusError):
    """The venue sent bytes that are malformed or contradict its earlier messages."""


class NotConnectedError(LotusError):
    """No node accepted a login in time, or the client is closed. No request was sent."""


class LoggedOutError(LotusError):
    """The venue ended the connection with `logout`."""

    def __init__(self, logout: Logout) -> None:
        super().__init__(f"logged out with {logout.reason.name}: {logout.text}")
        self.logout = logout


class InDoubtError(LotusError):
    """A request was sent, and may have had an effect.

    If the session has stopped, the next login replays its report, if any. Otherwise the reports
    that could answer it have expired, and the session continues.
    """

    def __init__(self, request_id: int) -> None:
        super().__init__(f"request {request_id} was sent, but its outcome is unknown")
        self.request_id = request_id


class ExpiredError(LotusError):
    """The venue no longer retains the next message of a subscription."""


class HistoryLostError(LotusError):
    """A restore or a forced recovery has discarded messages that the subscriber has received."""
