#!/usr/bin/env python3
"""A node that is removed because its disk hangs keeps running.

With --control, the disk has no delay.
"""

import time

from support.cluster import Cluster, run_reproduction, wait_until
from support.load import start_load


def check_behavior(directory, is_control):
    cluster = (
        Cluster(directory / "cluster")
        .initialize_directory(4, settings={"fault_injection": "true"})
        .start_nodes()
    )
    start_load(cluster, node=2)
    if not is_control:
        cluster.run_command("fault slow-disk=60000:node=0")
    time.sleep(2)
    cluster.run_command("admin remove 0 --timeout 20")
    has_exited = wait_until(lambda: cluster.processes[0].poll() is not None, 22)
    return has_exited, "node 0 exits within 22 s", f"exit status {cluster.processes[0].poll()}"


run_reproduction(check_behavior)
