"""After `remove --accept-data-loss` has given up a range of day 1, no later day is ever archived or removed.

Nodes 1 and 2 lose their disks in turn and are healed. Node 0 dies during the backfills and is removed. Slow syncs on
the new nodes substitute for a long history. With --control, the backfills complete before node 0 dies.
"""

import tempfile
import time
from pathlib import Path

from support.load import grow_log
from support.venue import IS_CONTROL, Cluster, Session, require_condition, run_case, wait_until

SETTINGS = [
    "session_rate=0",
    "firm_rate=0",
    "fault_injection=true",
    "heal_delay=1s",
    "retained_days=0",
]


def is_replaced(cluster, node):
    if IS_CONTROL:
        return cluster.is_trading() and node not in cluster.fetch_replicas()
    return cluster.is_trading() and cluster.count_missing_entries().get(node + 3)


def check_archiving():
    with (
        tempfile.TemporaryDirectory() as archive_directory,
        Cluster(
            ["AAPL,0.01,1,", "MSFT,0.01,1,"],
            [*SETTINGS, f"archive_directory={archive_directory}"],
            node_count=6,
        ) as cluster,
    ):
        cluster.start_nodes()
        require_condition(
            set(cluster.fetch_replicas()) == {0, 1, 2}, "the replicas are not on nodes 0 to 2"
        )
        grow_log(Session(cluster, 3), 4_000_000)
        time.sleep(2)
        if not IS_CONTROL:
            cluster.run_command("fault", "slow-disk=80:node=4", "slow-disk=80:node=5")
        for node in (1, 2):
            cluster.kill_nodes(node)
            cluster.erase_disks(node)
            require_condition(
                wait_until(lambda: is_replaced(cluster, node), 60),
                f"node {node} was not healed in 60 s",
            )
            time.sleep(2)
        if IS_CONTROL:
            wait_until(lambda: not any(cluster.count_missing_entries().values()), 60)
        cluster.kill_nodes(0)
        time.sleep(5)
        print(f"missing entries by node: {cluster.count_missing_entries()}")
        require_condition(
            IS_CONTROL or any(cluster.count_missing_entries().values()), "no replica has a gap"
        )
        cluster.run_command("fault", "slow-disk=0:node=4", "slow-disk=0:node=5", check=False)
        for node in (0, 1, 2):
            print(
                cluster.run_admin(
                    "remove", node, "--accept-data-loss", "--timeout", 20, check=False
                )
            )
        for _ in range(3):
            cluster.run_admin("end-day")
            cluster.run_admin("phase", "continuous")

        def list_archived_days():
            return sorted(
                {path.parts[-4] for path in Path(archive_directory).glob("*/*/*/log/*manifest")}
            )

        wait_until(lambda: "day-000003" in list_archived_days(), 45)
        if "lacks entry" not in cluster.run_command("status", check=False).stdout:
            wait_until(lambda: "day-000003" in list_archived_days(), 90)
        print(cluster.run_command("status", check=False).stdout)
        return (
            "day-000003" in list_archived_days(),
            "day 3 is archived",
            f"the archived days {list_archived_days()}",
        )


run_case(check_archiving)
