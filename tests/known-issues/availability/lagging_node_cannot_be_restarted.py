#!/usr/bin/env python3
"""`rolling-restart` never restarts a node with a slow disk, although all other replicas are ready.

With --control, the disk has no delay.
"""

import time

from support.cluster import Cluster, run_reproduction
from support.load import start_load


def check_behavior(directory, is_control):
    cluster = (
        Cluster(directory / "cluster")
        .initialize_directory(settings={"fault_injection": "true"})
        .start_nodes()
    )
    start_load(cluster, node=0)
    if not is_control:
        cluster.run_command("fault slow-disk=300:node=2")
    time.sleep(3)
    result = cluster.run_command("admin rolling-restart --node 2 --timeout 15", check=False)
    return (
        result.returncode == 0,
        "node 2 restarts",
        (result.stdout or result.stderr).splitlines()[-1],
    )


run_reproduction(check_behavior)
