"""What a session tells the application, besides the venue's own messages."""

from collections.abc import Sequence
from dataclasses import dataclass

from .messages import GenerationStarted, Invalid, Refused, ReplayComplete, Report, ReportsExpired


@dataclass(frozen=True)
class LoggedIn:
    """The session has logged in at the gateway `address`."""

    address: str
    firm: int
    partition_count: int


@dataclass(frozen=True)
class Disconnected:
    """The connection to the gateway `address` has ended, and the session is trying the others."""

    address: str
    cause: Exception


@dataclass(frozen=True)
class Voided:
    """The request's connection ended, and the replay shows that it had no effect and never will."""

    request_id: int


@dataclass(frozen=True)
class SessionPosition:
    """What a session needs to continue in another process without a full replay."""

    login_epoch: int = 0
    """The epoch of the latest accepted login."""
    last_request_id: int = 0
    """For information. Each login is issued new ids."""
    last_report_numbers: Sequence[int] = ()
    """Indexed by partition."""
    generation_ids: Sequence[int] = ()
    """The generations of those reports, likewise. Omitted ones are not checked."""
    site_epoch: int = 0
    """From the last site that accepted a login. A site that it has superseded accepts none."""
    site_proof: int = 0
    """Proves `site_epoch` to the venue."""
    unstarted_partitions: Sequence[int] = ()
    """With `skips_replay`, the partitions that still skip their reports and have no number yet."""


Outcome = Report | Refused | Invalid | Voided
"""The one answer to a request. Only a report means that the request was journaled."""

SessionEvent = (
    Report | ReplayComplete | ReportsExpired | GenerationStarted | LoggedIn | Disconnected
)
