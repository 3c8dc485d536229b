"""A rolling restart is suspended in its `--command`, before that stops node 0. It continues once a
second one has got the lease and stopped node 1. `--control` never continues it.
"""

import os
import signal
import subprocess
from pathlib import Path

from support.cluster import LOTUS, Cluster, require_condition, run_case, wait_until


def start_rolling_restart(cluster: Cluster, node: int, prefix: str) -> subprocess.Popen[bytes]:
    """Returns once its `--command` has started. That runs `prefix`, and then stops `node`."""
    marker = cluster.parent_directory / f"command-{node}"
    command = f"touch {marker}; {prefix} kill {cluster.processes[node].pid}"
    options = [f"--node={node}", f"--command={command}", f"--dir={cluster.directory}"]
    process = subprocess.Popen([LOTUS, "admin", "rolling-restart", *options], process_group=0)
    require_condition(wait_until(marker.exists, 60), f"the command for node {node} got no lease")
    return process


def wait_for_exit(cluster: Cluster, node: int) -> bool:
    return wait_until(lambda: cluster.processes[node].poll() is not None, 30)


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(directory) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        first = start_rolling_restart(cluster, 0, "kill -STOP $PPID $$;")
        second = start_rolling_restart(cluster, 1, "")
        try:
            require_condition(wait_for_exit(cluster, 1), "node 1 has not stopped")
            if not is_control:
                os.killpg(first.pid, signal.SIGCONT)
            has_exited = wait_for_exit(cluster, 0)
        finally:
            os.killpg(first.pid, signal.SIGKILL)
            second.kill()
        return not has_exited, "node 0 runs while node 1 is down", f"{has_exited=}"


run_case(check_case)
