"""Bounds on a gateway's clock, for stamping expiries."""

import time

_MAX_DRIFT_PPM = 200
# How much longer than the session's shortest exchange a login may take and still count as the
# network's delay.
LOGIN_TOLERANCE_NS = 50_000_000


class GatewayClock:
    """The gateway read its clock between the send time and the receive time of one exchange."""

    def __init__(self, send_time_ns: int, gateway_time_ns: int, round_trip_ns: int) -> None:
        self._send_time_ns, self._gateway_time_ns = send_time_ns, gateway_time_ns
        self._receive_time_ns = time.monotonic_ns()
        # Keeps a login that an outage has slowed from lengthening expiries, until the next sample.
        self._max_width_ns: int | None = round_trip_ns + LOGIN_TOLERANCE_NS

    def add_sample(self, send_time_ns: int, gateway_time_ns: int) -> None:
        """Records the gateway's time in its reply to a message sent at `send_time_ns`."""
        self._max_width_ns = None
        # A time above the present bound means that this machine's clock was suspended.
        if not self.convert_time(send_time_ns) <= gateway_time_ns <= self.get_time_ns():
            self._send_time_ns, self._gateway_time_ns = send_time_ns, gateway_time_ns
            self._receive_time_ns = time.monotonic_ns()

    def get_time_ns(self) -> int:
        """Returns the latest time that the gateway's clock can show now."""
        return self.convert_time(time.monotonic_ns())

    def convert_time(self, local_time_ns: int) -> int:
        """Returns the latest time that the gateway's clock can show at `local_time_ns`."""
        elapsed_ns = local_time_ns - self._send_time_ns
        return self._gateway_time_ns + elapsed_ns + elapsed_ns * _MAX_DRIFT_PPM // 1_000_000

    def convert_expiry(self, local_time_ns: int) -> int:
        """Returns the gateway's time for a lifetime that ends at `local_time_ns`."""
        latest_time_ns = self.convert_time(local_time_ns)
        if self._max_width_ns is None:
            return latest_time_ns
        return min(latest_time_ns, self.convert_deadline(local_time_ns) + self._max_width_ns)

    def convert_deadline(self, local_time_ns: int) -> int:
        """Returns the earliest time that the gateway's clock can show at `local_time_ns`."""
        elapsed_ns = local_time_ns - self._receive_time_ns
        return self._gateway_time_ns + elapsed_ns - elapsed_ns * _MAX_DRIFT_PPM // 1_000_000
