#!/usr/bin/env python3
"""A drain during which another node's disk hangs never finishes, and then that node cannot be replaced.

With --control, the drain is omitted.
"""

import time

from support.cluster import Cluster, run_reproduction
from support.load import start_load
from support.replacement import replace_node


def check_behavior(directory, is_control):
    cluster = (
        Cluster(directory / "cluster")
        .initialize_directory(4, settings={"fault_injection": "true"})
        .start_nodes()
    )
    start_load(cluster, node=2)
    # A slow destination keeps the move under way until the disk of node 1 has stalled.
    cluster.run_command("fault slow-disk=300:node=3")
    if not is_control:
        cluster.run_command("admin drain 0 --timeout 0", check=False)
    cluster.run_command("fault slow-disk=60000:node=1")
    time.sleep(2)
    cluster.run_command("fault slow-disk=1:node=3")
    result = replace_node(cluster, 1, 4, timeout=18)
    got = (result.stderr if result.returncode else result.stdout).splitlines()[-1]
    return result.returncode == 0, "node 1 is replaced", got


run_reproduction(check_behavior)
