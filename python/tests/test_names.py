"""The lookup of long names."""

import time

from lotus_exchange.messages import InstrumentName, NameRequest, Rejected, RejectReason
from lotus_exchange.names import NameResolver


def test_asks_again_for_a_name_after_an_empty_answer(monkeypatch):
    symbol, requests = "#8001020304050607", []
    resolver = NameResolver(requests.append)
    report = Rejected(
        number=1, timestamp=0, symbol=symbol, request_id=1, order_id=1, reason=RejectReason.HALTED
    )
    request_counts = []

    for now in [100.0, 100.5, 101.5]:
        monkeypatch.setattr(time, "monotonic", lambda now=now: now)
        resolver.hold_message(report)
        if resolver.take_message() is None:
            resolver.hold_message(InstrumentName(symbol=symbol, name=""))
            assert resolver.take_message() == report
        request_counts.append(len(requests))

    assert request_counts == [1, 1, 2]
    assert requests[0] == NameRequest(symbol=symbol)
