#!/usr/bin/env python3
"""`rolling-restart` never restarts a node that relays a slow but working link.

With --control, the link's round trip is under half of `order_deadline`, so it stays direct.
"""

import json
import re
import time

from support.cluster import Cluster, run_reproduction


def check_behavior(directory, is_control):
    settings = {"fault_injection": "true", "order_deadline": "100ms"}
    cluster = Cluster(directory / "cluster").initialize_directory(settings=settings).start_nodes()
    output = cluster.run_command(f"fault delay={15 if is_control else 30}:link=S0").output
    (relay,) = {0, 1, 2} - set(json.loads(re.search(r"\[.*\]", output)[0]))
    time.sleep(4)
    result = cluster.run_command(f"admin rolling-restart --node {relay} --timeout 15", check=False)
    return (
        result.returncode == 0,
        f"node {relay} restarts",
        (result.stdout or result.stderr).splitlines()[-1],
    )


run_reproduction(check_behavior)
