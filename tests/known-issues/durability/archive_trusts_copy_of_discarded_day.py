#!/usr/bin/env python3
"""Retention deletes an unarchived day, because a discarded history's copy ends at the same index and fork count.

Two forced recoveries start from one copy of a data directory, and both days end at the same index.
With --control, the second day ends at a later index.
"""

import shutil
import time

from support.cluster import Cluster, require_condition, run_lotus, run_reproduction, wait_until
from support.native import BUY, CANCELED, IMMEDIATE_OR_CANCEL, OrderConnection
from support.procedures import (
    export_quantities,
    force_recovery,
    get_data_directory,
    replace_data_directory,
    wait_for_replicas,
)


def fetch_commit_index(cluster):
    return int(cluster.run_command("status").stdout.split("replicas\n")[1].split()[3])


def end_day_after_index(cluster, index):
    """Adds one entry per order until `index` is committed, ends the day and returns the day's last index."""
    connection = OrderConnection(cluster, 4)
    require_condition(connection.wait_for_replay(), "the login of session 4 failed")
    while fetch_commit_index(cluster) < index:
        connection.frames.clear()
        connection.send_order(cluster.symbols[0][1], 1, BUY, 1, 10_000, IMMEDIATE_OR_CANCEL)
        connection.receive_until(lambda: connection.list_frames(CANCELED), 1)
    cluster.run_command("admin end-day")
    connection.close()
    pattern = "node-*/data/group-0/start-*"
    require_condition(
        wait_until(lambda: len(list(cluster.directory.glob(pattern))) == 3, 15),
        "the day was not removed",
    )
    return int(next(cluster.directory.glob(pattern)).name.removeprefix("start-"))


def check_behavior(directory, is_control):
    settings = {"archive_directory": directory / "archive", "retained_days": 0}
    cluster = (
        Cluster(directory / "cluster").initialize_directory(3, 1, settings=settings).start_nodes()
    )
    symbol, end_indexes = cluster.symbols[0][0], []
    cluster.execute_trade(symbol, 1)
    cluster.stop_nodes()
    shutil.copytree(get_data_directory(cluster, 0), directory / "copy")
    for quantity, index in ((2, 50), (3, 60 if is_control else 50)):
        for node, source in enumerate([directory / "copy", None, None]):
            replace_data_directory(cluster, node, source)
        cluster.spawn_nodes()
        time.sleep(1)
        force_recovery(cluster)
        wait_for_replicas(cluster)
        cluster.run_command("admin phase continuous")
        time.sleep(1.5)
        cluster.execute_trade(symbol, quantity)
        end_indexes.append(end_day_after_index(cluster, index))
        cluster.stop_nodes()
    require_condition(
        is_control or end_indexes[0] == end_indexes[1], f"the days end at {end_indexes}"
    )
    exports = {
        path.name: export_quantities(path)
        for path in [cluster.directory, *directory.glob("archive/*/*")]
    }
    print(
        run_lotus(
            "journal verify --dir", next(directory.glob("archive/*/day-000001")), check=False
        ).output
    )
    return exports["day-000001"] == [1, 3], "day-000001 has the quantities [1, 3]", exports


run_reproduction(check_behavior)
