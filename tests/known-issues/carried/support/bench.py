"""Runs `lotus bench` on three nodes with the default timeouts."""

import json
import os
import random
import subprocess
import sys

from .cluster import LOTUS, require_condition

DEADLINE_MS = 5
BUSY_LOOP = "import os, sys\nwhile os.getppid() == int(sys.argv[1]): pass"


def share_one_cpu(busy_loop_count):
    """Confines this process and its children to one CPU, with busy loops that end with it."""
    os.sched_setaffinity(0, {random.choice(list(os.sched_getaffinity(0)))})
    for _ in range(busy_loop_count):
        subprocess.Popen([sys.executable, "-c", BUSY_LOOP, str(os.getpid())])


def run_bench(directory, options, faults=(), timeout=120):
    """Returns the report of a run with `options` and the `--fault` values `faults`."""
    report_path = directory / "report.json"
    command = [
        LOTUS,
        "bench",
        "--nodes=3",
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
