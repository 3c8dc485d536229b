"""Runs `lotus bench` with the default timeouts."""

import contextlib
import json
import os
import random
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .cluster import LOTUS, SESSION_COUNT, Cluster, require_condition

DEADLINE_MS = 5
LOAD_SETTINGS = {"session_rate": 0, "firm_rate": 0, "max_open_orders": 0}
LOAD_SYMBOLS = [f"S{index:04}" for index in range(30)]
BUSY_LOOP = "import os, sys\nwhile os.getppid() == int(sys.argv[1]): pass"


def share_one_cpu(busy_loop_count):
    """Confines this process and its children to one CPU, with busy loops that end with it."""
    os.sched_setaffinity(0, {random.choice(list(os.sched_getaffinity(0)))})
    for _ in range(busy_loop_count):
        subprocess.Popen([sys.executable, "-c", BUSY_LOOP, str(os.getpid())])


def run_bench(directory, options, faults=(), timeout=120, node_count=3):
    """Returns the report of a run with `options` and the `--fault` values `faults`."""
    report_path = directory / "report.json"
    command = [
        LOTUS,
        "bench",
        f"--nodes={node_count}",
        "--partitions=3",
        "--instruments=30",
        "--no-pin",
        *options.split(),
        *(f"--fault={fault}" for fault in faults),
        "--dir",
        directory / "cluster",
        "--report",
        report_path,
    ]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, timeout=timeout)
    require_condition(result.returncode == 0, f"`lotus bench` exited with {result.returncode}")
    return json.loads(report_path.read_text())


def check_each_second(report, first_second=1):
    """Returns the result for `run_case`. A p99 of None has fallen on a refused or unanswered
    request.
    """
    values = [second["p99_ms"] for second in report["seconds"][first_second:]]
    is_correct = all(value is not None and value < DEADLINE_MS for value in values)
    actual = f"p99 {values} ms, {report['refused']} of {report['offered']} requests refused"
    return is_correct, f"a p99 below {DEADLINE_MS} ms from second {first_second}", actual


def create_load_command(cluster: Cluster, rate: int, seconds: int) -> list[str]:
    """Returns the command that applies a steady load to the running `cluster`."""
    recording = cluster.parent_directory / "load.recording"
    options = f"--scenario=steady --sessions={SESSION_COUNT} --rate={rate} --seconds={seconds}"
    return [
        LOTUS,
        "bench",
        f"--cluster={cluster.directory}",
        f"--record={recording}",
        *options.split(),
    ]


@contextlib.contextmanager
def start_cluster_on_one_cpu(directory: Path, settings: dict[str, object]) -> Iterator[Cluster]:
    """Leaves the other CPUs to the load, so that only the nodes are overloaded."""
    *load_cpus, node_cpu = sorted(os.sched_getaffinity(0))
    with Cluster(directory, LOAD_SETTINGS | settings, 3, 3, LOAD_SYMBOLS) as cluster:
        os.sched_setaffinity(0, [node_cpu])
        cluster.start_nodes()
        os.sched_setaffinity(0, load_cpus)
        cluster.require_readiness()
        yield cluster


def apply_load(cluster: Cluster, rate: int, max_lag_ms: float) -> dict[str, Any]:
    """Returns the report of a load whose generators were at most `max_lag_ms` late, in their p99."""
    report_path = cluster.parent_directory / "report.json"
    subprocess.run([*create_load_command(cluster, rate, 6), f"--report={report_path}"], check=True)
    report = json.loads(report_path.read_text())
    lag_ms = report["generator_lag_p99_ms"]
    require_condition(lag_ms <= max_lag_ms, f"the generators were {lag_ms} ms late")
    return report
