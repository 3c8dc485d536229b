#!/usr/bin/env python3
"""A gateway that was stopped during a second forced recovery undoes a later revocation when it returns.

The first recovery uses --majority-lost. The second starts from an older copy of a data directory.
With --control, the first recovery is omitted.
"""

import shutil
import time

from support.cluster import Cluster, run_reproduction
from support.procedures import (
    force_recovery,
    get_data_directory,
    replace_data_directory,
    wait_for_replicas,
)


def check_behavior(directory, is_control):
    cluster = Cluster(directory / "cluster").initialize_directory(3, 1).start_nodes()
    cluster.run_command(
        "admin add-node --role gateway --host 127.0.0.1 --base-port", cluster.base_port + 30
    )
    cluster.start_nodes(3)
    symbol = cluster.symbols[0][0]
    cluster.execute_trade(symbol, 1)
    cluster.stop_nodes(0)
    shutil.copytree(get_data_directory(cluster, 0), directory / "copy")
    cluster.start_nodes(0)
    if not is_control:
        cluster.kill_nodes(1, 2)
        force_recovery(cluster, "--majority-lost")
        for node in (1, 2):
            replace_data_directory(cluster, node)
        cluster.start_nodes(1, 2)
        cluster.run_command("admin phase continuous")
    cluster.execute_trade(symbol, 2)
    time.sleep(2)
    cluster.stop_nodes()

    for node, source in enumerate([directory / "copy", None, None]):
        replace_data_directory(cluster, node, source)
    cluster.spawn_nodes(0, 1, 2)
    time.sleep(3)
    force_recovery(cluster)
    wait_for_replicas(cluster)
    cluster.run_command("admin phase continuous")
    cluster.run_command("admin revoke-firm 3")
    for quantity in range(100, 120):
        cluster.execute_trade(symbol, quantity)
    cluster.submit_order(4, f"sell {symbol} 5 10 --tif gtc")

    expected = cluster.run_command("admin firms --json").stdout
    cluster.spawn_nodes(3)
    time.sleep(4)
    cluster.run_command("admin force-recovery --accept-data-loss --timeout 10", check=False)
    time.sleep(2)
    actual = cluster.run_command("admin firms --json").stdout
    return (
        actual == expected,
        "firm 3 stays revoked",
        f"{actual.count('revoked')} of {expected.count('revoked')} revocations",
    )


run_reproduction(check_behavior)
