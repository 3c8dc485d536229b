"""A FIX engine must take its session over from a native connection with a faster clock, by its second logon.

The native connection is still open at the same gateway, and its clock is 60 s fast. With --control, it is correct.
"""

import time
from types import SimpleNamespace

import support.harness  # noqa: F401 (adds the Python library to sys.path)
from support.cluster import create_cluster, get_secret, run_reproduction
from support.fix import Engine
from support.raw_client import RawClient

ATTEMPT_COUNT = 5


def run_case(is_control):
    with create_cluster() as cluster:
        endpoint = SimpleNamespace(get_port=cluster.get_order_port, secrets={1: get_secret(1)})
        native_client = RawClient(endpoint, 1, clock_offset_us=0 if is_control else 60_000_000)
        engine = Engine(1)
        for attempt_count in range(1, ATTEMPT_COUNT + 1):
            time.sleep(0.3)
            engine.try_logon(cluster.get_fix_port(0))
            engine.poll_for(0.5)
            if engine.is_logged_on:
                break
        native_client.socket.close()
        causes = {logout.get(58) for logout in engine.find_messages("35=5")}
        return (
            engine.is_logged_on,
            "a successful logon",
            f"logged on: {engine.is_logged_on} after {attempt_count} attempts {causes}",
        )


run_reproduction(run_case)
