#!/usr/bin/env python3
"""A replica that is built after day 1 has expired leaves an empty copy in day-000001, so that `journal verify` fails.

It is a race, so the script replaces up to nine dead nodes. With --control, day 1 is still retained.
"""

from support.cluster import Cluster, require_condition, run_lotus, run_reproduction, wait_until
from support.procedures import seal_entries_file, wait_for_replicas


def check_behavior(directory, is_control):
    settings = {
        "archive_directory": directory / "archive",
        "retained_days": 2 if is_control else 1,
        "heal_delay": "1s",
        "session_rate": 0,
        "firm_rate": 0,
    }
    cluster = (
        Cluster(directory / "cluster").initialize_directory(3, 1, settings=settings).start_nodes()
    )
    seal_entries_file(cluster, cluster.symbols[0][1])
    for quantity in (1, 2):
        cluster.execute_trade(cluster.symbols[0][0], quantity)
        cluster.run_command("admin end-day")
        cluster.run_command("admin phase continuous")

    def wait_for_copy(node):
        pattern = f"archive/*/day-000002/*-node-{node}/log/*manifest"
        require_condition(
            wait_until(lambda: list(directory.glob(pattern)), 30),
            f"node {node} did not archive day 2",
        )

    for node in range(3):
        wait_for_copy(node)
    day_directory = next(directory.glob("archive/*/day-000001"))
    result = run_lotus("journal verify --dir", day_directory)
    for node in range(9):
        cluster.run_command(
            f"admin add-node --zone {node % 3} --host 127.0.0.1 --base-port",
            cluster.base_port + 20 + 6 * node,
        )
        cluster.start_nodes(node + 3)
        cluster.kill_nodes(node)
        cluster.run_command("admin remove", node)
        wait_for_replicas(cluster)
        wait_for_copy(node + 3)
        result = run_lotus("journal verify --dir", day_directory, check=False)
        if result.returncode:
            break
    print(cluster.run_command("status", check=False).output)
    return (
        result.returncode == 0,
        "day-000001 passes verify",
        result.output.splitlines()[-1].replace(str(day_directory), ""),
    )


run_reproduction(check_behavior)
