"""Applies equal loads, each followed by `cut-journal` with one retained day. `--control` follows each
with `end-day`, which also expires the load's resting orders.

Optional: it needs minutes and a release build.
"""

import re
import subprocess
from pathlib import Path

from support.bench import LOAD_SETTINGS, create_load_command
from support.cluster import Cluster, run_case

LOAD_COUNT, WARM_UP_LOAD_COUNT = 30, 10
MAX_GROWTH_FACTOR = 1.1


def read_resident_megabytes(process: subprocess.Popen[bytes]) -> int:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmRSS:\s+(\d+)", status)[1]) // 1024


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    settings = LOAD_SETTINGS | {"retained_days": 1, "discard_unarchived_days": "true"}
    symbols = [f"S{index:04}" for index in range(4000)]
    with Cluster(directory, settings, partition_count=3, symbols=symbols) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        sizes = []
        for _ in range(LOAD_COUNT):
            subprocess.run(create_load_command(cluster, 30_000, 6), check=True)
            cluster.run_command("admin end-day" if is_control else "admin cut-journal")
            cluster.run_command("admin phase continuous")
            sizes.append(sum(map(read_resident_megabytes, cluster.processes.values())))
        limit = sizes[WARM_UP_LOAD_COUNT - 1] * MAX_GROWTH_FACTOR
        return sizes[-1] < limit, f"under {limit:.0f} MB after the last load", f"{sizes} MB"


run_case(check_case)
