#!/usr/bin/env python3
"""A discarded part of day 2 stays in day-000002-part-000001, if retention has removed the index at which it ends.

With --control, `retained_days` is not set.
"""

import time

from support.cluster import Cluster, require_condition, run_lotus, run_reproduction, wait_until
from support.procedures import (
    export_quantities,
    force_recovery,
    replace_data_directory,
    seal_entries_file,
)


def end_day(cluster):
    cluster.run_command("admin end-day")
    cluster.run_command("admin phase continuous")


def check_behavior(directory, is_control):
    settings = {"archive_directory": directory / "archive", "session_rate": 0, "firm_rate": 0}
    settings |= {} if is_control else {"retained_days": 0}
    cluster = (
        Cluster(directory / "cluster").initialize_directory(3, 1, settings=settings).start_nodes()
    )
    symbol, other_symbol = cluster.symbols[0]
    cluster.execute_trade(symbol, 1)
    cluster.stop_nodes(0)
    cluster.execute_trade(symbol, 2)
    end_day(cluster)
    cluster.execute_trade(symbol, 3)
    cluster.run_command("admin cut-journal")
    require_condition(
        wait_until(lambda: len(list(directory.glob("archive/*/*part*/*/log/*manifest"))) == 2, 10),
        "nodes 1 and 2 did not archive the part",
    )
    cluster.kill_nodes()
    replace_data_directory(cluster, 1)
    cluster.spawn_nodes(0, 1)
    time.sleep(3)
    force_recovery(cluster)
    replace_data_directory(cluster, 2)
    cluster.start_nodes(2)
    cluster.run_command("admin phase continuous")
    seal_entries_file(cluster, other_symbol)
    end_day(cluster)
    require_condition(
        is_control
        or wait_until(
            lambda: not list(cluster.directory.glob("node-*/data/group-0/entries-000000000001*")),
            30,
        ),
        "retention did not remove day 1",
    )
    cluster.execute_trade(symbol, 4)
    end_day(cluster)
    require_condition(
        wait_until(lambda: list(directory.glob("archive/*/day-000002/*node-0/log/*manifest")), 30),
        "node 0 did not archive day 2",
    )
    time.sleep(2)
    for path in sorted(directory.glob("archive/*/*")):
        verification = run_lotus("journal verify --dir", path, check=False)
        print(
            path.name,
            export_quantities(path),
            verification.returncode,
            verification.output.splitlines()[-1],
        )
    exports = {
        path.name: export_quantities(path)
        for path in sorted(directory.glob("archive/*/day-000002*"))
        if any(path.iterdir())
    }
    return exports == {"day-000002": [4]}, "the archive of day 2 has only the quantity 4", exports


run_reproduction(check_behavior)
