"""Three nodes share one CPU with a busy loop. They are offered a rate that they mostly accept, and
then 250,000 requests/s. `--control` offers the first rate twice.

Optional: it needs a release build.
"""

import os
import statistics
import subprocess
import sys
from pathlib import Path

from support.bench import BUSY_LOOP, apply_load, start_cluster_on_one_cpu
from support.cluster import Cluster, require_condition, run_case

LOW_RATE, HIGH_RATE = 10_000, 250_000
MAX_GENERATOR_LAG_MS = 20


def measure_accepted_rate(cluster: Cluster, rate: int) -> float:
    """Returns the accepted requests per second, without the first second."""
    report = apply_load(cluster, rate, MAX_GENERATOR_LAG_MS)
    return statistics.mean(second["accepted"] for second in report["seconds"][1:])


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with start_cluster_on_one_cpu(directory, {"order_deadline": "5ms"}) as cluster:
        busy_loop = subprocess.Popen([sys.executable, "-c", BUSY_LOOP, str(os.getpid())])
        os.sched_setaffinity(busy_loop.pid, os.sched_getaffinity(cluster.processes[0].pid))
        baseline = measure_accepted_rate(cluster, LOW_RATE)
        require_condition(baseline > LOW_RATE / 2, f"{baseline} of {LOW_RATE} requests/s accepted")
        actual = measure_accepted_rate(cluster, LOW_RATE if is_control else HIGH_RATE)
    return (
        actual > baseline / 2,
        f"over half of {baseline:.0f} accepted requests/s",
        f"{actual:.0f}",
    )


run_case(check_case)
