"""Traces a new order after millions of requests and a clean restart. `--control` does not restart.

Optional: it needs minutes and a release build.
"""

import signal
import subprocess
import time
from pathlib import Path

from support.bench import LOAD_SETTINGS, LOAD_SYMBOLS, create_load_command
from support.cluster import Cluster, run_case


def measure_trace_seconds(cluster: Cluster, order_id: int) -> float:
    cluster.run_command("order new buy AAA 1 10 --retries 50 --order-id", order_id)
    start_time = time.monotonic()
    cluster.run_command("admin trace --timeout 200", order_id, timeout=210)
    return time.monotonic() - start_time


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(directory, LOAD_SETTINGS, symbols=[*LOAD_SYMBOLS, "AAA"]) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        subprocess.run(create_load_command(cluster, 150_000, 40), check=True)
        # The recorder catches up with the load.
        measure_trace_seconds(cluster, 2**62)
        if not is_control:
            cluster.kill_nodes(signal_number=signal.SIGTERM)
            cluster.start_nodes()
            cluster.require_readiness(timeout=120)
        first, second = (measure_trace_seconds(cluster, 2**62 + index) for index in (1, 2))
        return first < second + 1, f"about the next trace's {second:.2f} s", f"{first:.2f} s"


run_case(check_case)
