#!/usr/bin/env python3
"""Two nodes with critical disks cannot be replaced by nodes with free space, and the market stays stopped.

Nodes 0 and 1 start with `disk_reserve_size` above the available space. With --control, only `disk_warning_size` is.
REPLACE_TIMEOUT sets the seconds that each `replace` waits.
"""

import os
import shutil
import time

from support.cluster import Cluster, require_condition, run_reproduction, wait_until
from support.replacement import replace_node


def check_behavior(directory, is_control):
    cluster = Cluster(directory / "cluster").initialize_directory().start_nodes()
    cluster.execute_trade("S0", 1)
    path, size = cluster.directory / "cluster.toml", 2 * shutil.disk_usage(directory).free
    original_text = path.read_text()
    for key in ["disk_warning_size"] + ([] if is_control else ["disk_reserve_size"]):
        path.write_text(
            path.read_text().replace(
                f"{key} = {cluster.read_config()['settings'][key]}", f"{key} = {size}"
            )
        )
    cluster.stop_nodes(0, 1)
    cluster.spawn_nodes(0, 1)

    def has_recovered():
        status = cluster.fetch_status()
        return all(
            group["leader"] is not None
            and replica["state"] in ("leader", "standby", "low_on_space")
            for group in [status["control"], *status["partitions"]]
            for replica in group["replicas"]
        )

    require_condition(wait_until(has_recovered, 20), "nodes 0 and 1 have not recovered")
    time.sleep(2)
    path.write_text(original_text)
    timeout = int(os.environ.get("REPLACE_TIMEOUT", 10))
    # The first replacement may have to wait for the second, so only the second must succeed.
    replace_node(cluster, 0, 3, timeout)
    result = replace_node(cluster, 1, 4, timeout)
    order = cluster.submit_order(1, "buy S0 1 1", check=False)
    return (
        result.returncode == order.returncode == 0,
        "the second replacement finishes and an order is accepted",
        f"replace exits with {result.returncode} ({result.output.splitlines()[-1]}), order with {order.returncode}",
    )


run_reproduction(check_behavior)
