"""Pauses a standby site for 20 s of a load, which continues for twice as long. Each site has one CPU.
`--control` does not pause it.

Optional: it needs minutes and a release build.
"""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

from support.bench import create_load_command, start_cluster_on_one_cpu
from support.cluster import BASE_PORT, LOTUS, Cluster, require_condition, run_case, wait_until

RATE, PAUSE_SECONDS, CATCH_UP_SECONDS = 100_000, 20, 40
MAX_LAG_MS = 1000


def fetch_lag_ms(cluster: Cluster) -> float:
    output = cluster.run_command("standby status --json", check=False).stdout
    lag_ms = json.loads(output or "{}").get("lag_ms")
    return float("inf") if lag_ms is None else lag_ms


def start_standby_site(cluster: Cluster, directory: Path) -> list[subprocess.Popen[bytes]]:
    options = ["--host=127.0.0.1,127.0.0.1,127.0.0.1", f"--base-port={BASE_PORT + 100}"]
    command = [LOTUS, "standby", "create", f"--dir={directory}", f"--from={cluster.directory}"]
    subprocess.run([*command, *options], check=True)
    configs = [directory / f"node-{node}/node.toml" for node in range(3)]
    return [
        subprocess.Popen([LOTUS, "node", "--config", config], stderr=subprocess.DEVNULL)
        for config in configs
    ]


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with start_cluster_on_one_cpu(directory, {}) as cluster:
        *load_cpus, standby_cpu = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, [standby_cpu])
        nodes = start_standby_site(cluster, directory / "standby")
        os.sched_setaffinity(0, load_cpus)
        try:
            is_following = wait_until(lambda: fetch_lag_ms(cluster) < MAX_LAG_MS, 60)
            require_condition(is_following, "the standby site does not follow")
            seconds = PAUSE_SECONDS + CATCH_UP_SECONDS + 10
            with subprocess.Popen(create_load_command(cluster, RATE, seconds)) as load:
                for signal_number, duration in [
                    (signal.SIGCONT if is_control else signal.SIGSTOP, PAUSE_SECONDS),
                    (signal.SIGCONT, CATCH_UP_SECONDS),
                ]:
                    for node in nodes:
                        node.send_signal(signal_number)
                    time.sleep(duration)
                lag_ms = min(fetch_lag_ms(cluster) for _ in range(5))
                require_condition(load.poll() is None, "the load has ended early")
        finally:
            for node in nodes:
                node.kill()
        return lag_ms < MAX_LAG_MS, f"a lag below {MAX_LAG_MS} ms", f"{lag_ms} ms"


run_case(check_case)
