"""Kills a replica while it replaces its only snapshot on a full disk. `--control` omits the kill.

Optional: it needs a release build, and mounts one tmpfs for each node.
"""

import os
import random
import shutil
import signal
import subprocess
import time

from support.cluster import CLEANUP, LOTUS, Cluster, require_condition, run_case, wait_until
from support.native import BUY, GOOD_TILL_CANCEL, IMMEDIATE_OR_CANCEL

AVAILABLE_BYTES = 7 * 2**19


def check_case(directory, is_control):
    cluster = Cluster(directory).initialize(
        {
            "session_rate": 0,
            "firm_rate": 0,
            "max_open_orders": 0,
            "discard_unarchived_days": "true",
            "retained_days": 0,
            "order_deadline": "5s",
            "disk_reserve_size": "16MiB",
            "disk_warning_size": "64MiB",
            "journal_segment_size": "1MiB",
            "threads": 1,
        }
    )
    mounts = [cluster.get_data_directory(node).parent for node in range(3)]
    for mount in mounts:
        shutil.copytree(mount, directory / "copy")
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=150m", "tmpfs", mount], check=True)
        CLEANUP.callback(subprocess.run, ["umount", "--lazy", mount])
        shutil.copytree(directory / "copy", mount, dirs_exist_ok=True)
        shutil.rmtree(directory / "copy")

    def send_orders(batch_count, time_in_force):
        connection = cluster.connect_session(0, 1)
        for _ in range(batch_count):
            connection.submit_request(
                b"".join(
                    connection.encode_request(
                        2,
                        cluster.symbols[0],
                        "QQQBBIBB",
                        random.getrandbits(62),
                        100 * random.randrange(1, 5000),
                        random.randrange(1, 5000),
                        BUY,
                        time_in_force,
                        0,
                        0,
                        0,
                    )
                    for _ in range(1000)
                )
            )
        connection.close()

    def has_snapshot():
        return any(
            name.startswith("snapshot") and name[-1].isdigit()
            for name in os.listdir(mounts[0] / "data/group-0")
        )

    cluster.start_nodes()
    send_orders(200, GOOD_TILL_CANCEL)
    cluster.run_command("admin cut-journal")
    time.sleep(7)
    require_condition(has_snapshot(), "the first cut has left no snapshot")
    send_orders(800, IMMEDIATE_OR_CANCEL)
    for _ in range(6):  # The nodes delete their recorded output, so each disk is filled repeatedly.
        for mount in mounts:
            with (mount / "other-data").open("ab", buffering=0) as other_data:
                other_data.write(bytes(max(0, shutil.disk_usage(mount).free - AVAILABLE_BYTES)))
        time.sleep(0.4)
    cluster.run_command("admin set retained_days=0")
    subprocess.Popen(
        [LOTUS, "admin", "cut-journal", "--dir", cluster.directory], stdout=subprocess.DEVNULL
    )
    if not is_control:
        require_condition(
            wait_until(lambda: not has_snapshot(), 25, 0.0002),
            "node 0 was never without a snapshot",
        )
        cluster.signal_nodes(signal.SIGKILL, 0)
        cluster.processes[0].wait()
        require_condition(not has_snapshot(), "the kill came after the replacement")
        cluster.start_nodes(0, wait=False)
    has_resumed = cluster.accepts_order(60)
    actual = (
        "orders are accepted"
        if has_resumed
        else f"orders are refused after 60 s: {cluster.describe_replicas()}"
    )
    return has_resumed, "the journal expires and orders are accepted", actual


run_case(check_case)
