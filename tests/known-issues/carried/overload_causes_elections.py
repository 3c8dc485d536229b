"""No node fails, but other processes take one of three CPUs for 30 ms every 300 ms, during a
small flood.

`--control` has neither. It passes only on idle CPUs.
"""

import os
import subprocess
import sys

from support.bench import run_bench
from support.cluster import run_case

BURST_LOOP = """
import os, sys, time
while os.getppid() == int(sys.argv[1]):
    time.sleep(0.3 - time.monotonic() % 0.3)
    while time.monotonic() % 0.3 < 0.03:
        pass
"""


def check_case(directory, is_control):
    if not is_control:
        cpus = sorted(os.sched_getaffinity(0))[-3:]
        os.sched_setaffinity(0, cpus)
        for _ in range(12):
            process = subprocess.Popen([sys.executable, "-c", BURST_LOOP, str(os.getpid())])
            os.sched_setaffinity(process.pid, cpus[:1])
    scenario = "steady" if is_control else "overload --flood-rate 400000"
    report = run_bench(directory, f"--scenario {scenario} --scale 0.01 --seconds 15")
    count = report["leader_changes"]
    return count == 0, "no leader change without a fault", f"{count} changes"


run_case(check_case)
