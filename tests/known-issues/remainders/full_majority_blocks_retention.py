"""D10: with two of three disks at level `full`, `retained_days`, a rolling restart and `cut-journal` free no space.

Each small disk is a tmpfs in a private mount namespace (`unshare`). The journal takes at least 12 MiB of it, and an
unrelated file then takes it to level `full`. --control fills only one disk.
"""

import json
import shutil
import time

from support.cluster import (
    BUY,
    IMMEDIATE_OR_CANCEL,
    Cluster,
    OrderConnection,
    require_condition,
    run_case,
    wait_until,
)
from support.small_disk import enter_mount_namespace, mount_small_disk

TIMEOUT = 8
DISK_MIB, RESERVE_MIB, JOURNAL_MIB, AVAILABLE_MIB = 176, 96, 12, 23


def check_retention(directory, is_control):
    settings = {
        "disk_warning_size": "104MiB",
        "disk_reserve_size": f"{RESERVE_MIB}MiB",
        "journal_segment_size": "2MiB",
        "archive_directory": directory / "archive",
        "retained_days": 0,
        "session_rate": 0,
        "firm_rate": 0,
        "failure_timeout": "1s",
    }
    full_nodes = [2] if is_control else [1, 2]
    with (
        Cluster(directory, settings) as cluster,
        mount_small_disk(cluster, 1, DISK_MIB),
        mount_small_disk(cluster, 2, DISK_MIB),
    ):

        def fetch_disk_levels():
            return [
                json.loads(cluster.fetch_path(node, "/status")[1])["disk"]["level"]
                for node in full_nodes
            ]

        def get_available_mib(node):
            return shutil.disk_usage(cluster.get_data_directory(node)).free >> 20

        def get_journal_mib(node):
            return (
                sum(
                    path.stat().st_size
                    for path in cluster.get_data_directory(node).glob("group-0/*")
                    if path.exists()
                )
                >> 20
            )

        cluster.start_nodes()
        cluster.require_readiness()
        connection, deadline = OrderConnection(cluster, 0, 1), time.monotonic() + 240
        connection.wait_for_replay()
        while get_journal_mib(2) < JOURNAL_MIB:
            require_condition(
                time.monotonic() < deadline, f"the journal is below {JOURNAL_MIB} MiB after 240 s"
            )
            connection.enter_orders(10_000, "AAA", BUY, 1, 100000, IMMEDIATE_OR_CANCEL)
        connection.close()
        time.sleep(1)
        for node in full_nodes:
            (cluster.directory / f"node-{node}/unrelated").write_bytes(
                bytes(get_available_mib(node) - AVAILABLE_MIB << 20)
            )
        require_condition(
            wait_until(lambda: set(fetch_disk_levels()) == {"full"}, 20),
            "a disk is not full after 20 s",
        )
        for node in range(3):
            cluster.kill_nodes(node)
            cluster.start_nodes(node)
            require_condition(
                wait_until(lambda node=node: cluster.fetch_path(node, "/status")[0] == 200, 60),
                f"node {node} has not restarted after 60 s",
            )
        if is_control:
            cluster.require_readiness(0, 1, timeout=60)
        result = cluster.run_command("admin cut-journal --timeout", 8, check=False)
        print((result.stdout + result.stderr).strip())
        has_space = wait_until(
            lambda: "full" not in fetch_disk_levels(), 60 if result.returncode == 0 else TIMEOUT
        )
        return (
            has_space,
            f"nodes {full_nodes} remove their journals and leave level full",
            (
                f"levels {fetch_disk_levels()}, journal MiB {[get_journal_mib(node) for node in full_nodes]}"
            ),
        )


enter_mount_namespace()
run_case(check_retention)
