"""`lotus fault slow-disk=0:node=N` exits with 0 and prints "Started", but does not end an earlier
delay of that node's syncs.

Promise: docs/internals/benchmarking.md: `slow-disk=MS` "delays each journal sync", and a second
command with another nonzero MS replaces the delay. The promise is weak: `lotus fault --help` says
that a fault without a duration lasts "until `lotus fault --clear`".
Trigger: `slow-disk=600:node=N` and then `slow-disk=0:node=N`, for each node. Orders still take 600
ms or more. `--control` uses `slow-disk=1:node=N` in the second command, which ends the earlier
delay.
Cause: `Impairments::list_changes` (crates/lotus-bench/src/fault/effects.rs) sends `SetSyncDelay`
only if the delay differs from the previous one. Each command assumes that this is 0, so it sends no
request for 0.
"""

import statistics
import time

from support.cluster import Cluster, require_condition, run_case
from support.native import ACCEPTED, BUY, IMMEDIATE_OR_CANCEL

DELAY_MS = 600


def measure_median_latency_ms(connection, symbol):
    latencies_ms = []
    for _ in range(5):
        start_time = time.monotonic()
        frame = connection.encode_order(symbol, BUY, 1, 100000, IMMEDIATE_OR_CANCEL)
        template, _ = connection.submit_request(frame, 10)
        require_condition(template == ACCEPTED, f"expected template {ACCEPTED}, got {template}")
        latencies_ms.append((time.monotonic() - start_time) * 1000)
    return statistics.median(latencies_ms)


def check_case(directory, is_control):
    cluster = (
        Cluster(directory)
        .initialize({"order_deadline": "10s", "failure_timeout": "3s"})
        .start_nodes()
    )
    connection, symbol = cluster.connect_session(0, 1), cluster.symbols[0]
    require_condition(connection.wait_for_acceptance(symbol, 15), "the venue accepts no order")
    for node in range(cluster.node_count):
        cluster.run_command(f"fault slow-disk={DELAY_MS}:node={node}")
    delayed_ms = measure_median_latency_ms(connection, symbol)
    require_condition(
        delayed_ms >= DELAY_MS * 0.9, f"the delay has no effect: an order takes {delayed_ms:.0f} ms"
    )
    expected = f"the command refuses, or an order takes under {DELAY_MS // 2} ms instead of {delayed_ms:.0f} ms"
    for node in range(cluster.node_count):
        result = cluster.run_command(
            f"fault slow-disk={1 if is_control else 0}:node={node}", check=is_control
        )
        if result.returncode == 2:
            return True, expected, f"the command refuses: {result.text}"
        require_condition(result.returncode == 0, result.text)
    connection.receive_until(lambda *_: False, 2)
    latency_ms = measure_median_latency_ms(connection, symbol)
    return (
        latency_ms < DELAY_MS / 2,
        expected,
        f"{result.text!r}, and an order takes {latency_ms:.0f} ms",
    )


run_case(check_case)
