"""Three nodes on one CPU are offered more than they can accept. The order deadline is longer than
the default, so that a light load meets it on a shared host. `--control` offers the light load twice.

Optional: it needs a release build.
"""

import math
from pathlib import Path

from support.bench import apply_load, start_cluster_on_one_cpu
from support.cluster import Cluster, require_condition, run_case

LOW_RATE, HIGH_RATE = 2000, 250_000
DEADLINE_MS = 100


def measure_cancel_p99_ms(cluster: Cluster, rate: int) -> float:
    """The result is infinite if over 1% of the cancels were refused or unanswered."""
    return apply_load(cluster, rate, DEADLINE_MS / 2)["cancel_p99_ms"] or math.inf


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with start_cluster_on_one_cpu(directory, {"order_deadline": f"{DEADLINE_MS}ms"}) as cluster:
        baseline = measure_cancel_p99_ms(cluster, LOW_RATE)
        require_condition(baseline < DEADLINE_MS, f"a p99 of {baseline} ms without an overload")
        actual = measure_cancel_p99_ms(cluster, LOW_RATE if is_control else HIGH_RATE)
    return actual < DEADLINE_MS, f"a p99 of cancels below {DEADLINE_MS} ms", f"{actual} ms"


run_case(check_case)
