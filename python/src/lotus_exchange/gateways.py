"""The gateways of a venue and their health, shared by the sessions of a process."""

import random
import time
from collections.abc import Sequence
from enum import IntEnum
from weakref import WeakValueDictionary

_AVOIDANCE_SECONDS = 2.0
_IDLE_LOGIN_INTERVAL = 0.002
_MIN_REFUSAL_COUNT = 8
_REFUSAL_DEADLINE_COUNT = 10
_REFUSAL_INSTABILITY_SECONDS = 15.0
_MIN_UNSTABLE_COUNT = 3


class Silence(IntEnum):
    """How long no session has heard from a gateway that owes a response."""

    NONE = 0
    OVERDUE = 1
    """No session moves there."""
    SUSPECTED = 2
    """Sessions with a request leave."""
    ABANDONED = 3
    """Idle sessions leave too."""


class Gateway:
    """The evidence that sessions have gathered about one gateway."""

    def __init__(self, address: str) -> None:
        self.address = self.resolved_address = address
        self.is_listed = True
        self.is_probed = False
        self.is_refusing = False
        self.silence = Silence.NONE
        self.input_count = 0
        self._failure_time = -float("inf")
        self._unstable_until = -float("inf")
        self._refusal_count = 0
        self._first_refusal_time = 0.0

    def is_candidate(self) -> bool:
        """Returns whether sessions may leave another gateway for this one."""
        return self.is_listed and time.monotonic() > self._failure_time + _AVOIDANCE_SECONDS

    def is_unstable(self) -> bool:
        """Returns whether it has recently made sessions leave although it was running."""
        return time.monotonic() < self._unstable_until

    def is_healthy(self) -> bool:
        """Returns whether there is no evidence against the gateway."""
        return self.is_candidate() and not self.silence

    def get_rank(self) -> tuple[bool, float]:
        """Orders healthy gateways first, and the others by their last failure."""
        return (False, 0.0) if self.is_healthy() else (True, self._failure_time)

    def record_input(self) -> None:
        """Ends any silence."""
        self.input_count += 1
        if self.silence >= Silence.SUSPECTED:
            self._unstable_until = max(self._unstable_until, time.monotonic() + _AVOIDANCE_SECONDS)
        if self.silence:
            self.silence, self._failure_time = Silence.NONE, -float("inf")

    def record_success(self) -> None:
        """Records that a request was journaled."""
        self._refusal_count, self.is_refusing = 0, False

    def record_readiness(self) -> None:
        """Records that the gateway has accepted a login or a probe."""
        self.record_input()
        self.record_success()
        self._failure_time = -float("inf")

    def record_failure(self, silence: Silence = Silence.NONE) -> None:
        """Keeps sessions from moving here for a while."""
        self._failure_time, self.silence = time.monotonic(), max(self.silence, silence)

    def record_refusal(self, order_deadline: float) -> None:
        """Counts a refusal that the firm's own load does not explain."""
        now = time.monotonic()
        if self._refusal_count == 0:
            self._first_refusal_time = now
        self._refusal_count += 1
        if self._refusal_count >= _MIN_REFUSAL_COUNT:
            self.record_failure()
            if now - self._first_refusal_time >= _REFUSAL_DEADLINE_COUNT * order_deadline:
                self.is_refusing, self._unstable_until = True, now + _REFUSAL_INSTABILITY_SECONDS


class GatewayDirectory:
    """The configured gateways, and those that the venue lists."""

    def __init__(self, addresses: Sequence[str]) -> None:
        self.configured_gateways = [Gateway(address) for address in addresses]
        self._gateways = list(self.configured_gateways)
        self._listed_addresses: list[str] = []
        self._next_idle_login_time = 0.0

    def update_listing(self, sender: Gateway, addresses: list[str]) -> None:
        """Adopts a `GatewayList`, unless the venue is reached through a proxy or translation."""
        is_usable = bool(self._listed_addresses) or sender.resolved_address in addresses
        if not is_usable or not addresses or addresses == self._listed_addresses:
            return
        self._listed_addresses = addresses
        known = {gateway.resolved_address: gateway for gateway in reversed(self._gateways)}
        listed = [known.get(address) or Gateway(address) for address in addresses]
        self._gateways = list(dict.fromkeys([*self.configured_gateways, *listed]))
        for gateway in self._gateways:
            gateway.is_listed = gateway.resolved_address in addresses

    def should_leave(self, gateway: Gateway) -> bool:
        """Returns whether `gateway` has failed, and not together with most of the others."""
        has_failed = gateway.silence >= Silence.SUSPECTED or gateway.is_refusing
        if not has_failed:
            return False
        unstable_count = sum(other.is_unstable() for other in self._gateways)
        is_venue_unstable = unstable_count >= max(_MIN_UNSTABLE_COUNT, len(self._gateways) // 2 + 1)
        if is_venue_unstable and gateway.silence < Silence.ABANDONED:
            return False
        return any(other.is_candidate() for other in self.list_others(gateway))

    def list_others(self, gateway: Gateway) -> list[Gateway]:
        """Returns the other gateways in random order, so that moving sessions spread out."""
        others = [other for other in self._gateways if other is not gateway]
        random.shuffle(others)
        return others

    def select_next_gateway(self, gateway: Gateway) -> Gateway:
        """Returns the best gateway to try after `gateway`."""
        return min(self.list_others(gateway), key=Gateway.get_rank, default=gateway)

    def reserve_idle_login(self) -> float:
        """Returns how many seconds a session without a request waits before it moves."""
        now = time.monotonic()
        self._next_idle_login_time = max(self._next_idle_login_time, now) + _IDLE_LOGIN_INTERVAL
        return self._next_idle_login_time - now


_DIRECTORIES: WeakValueDictionary[tuple[str, ...], GatewayDirectory] = WeakValueDictionary()


def get_directory(addresses: Sequence[str]) -> GatewayDirectory:
    """Returns the directory of this process's sessions that are configured with `addresses`."""
    return _DIRECTORIES.setdefault(tuple(addresses), GatewayDirectory(addresses))
