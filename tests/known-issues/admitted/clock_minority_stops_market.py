"""A scheduled market refuses orders after a restart of half of the nodes, with every clock right.

Promise: a partition with a quorum trades. 0.4.0 closed wrong_clocks_prevail_after_restart by adding
this stop to guarantees.md; the README does not list it.
Trigger: all six nodes crash in trading hours, and three return, which hold a quorum of a partition
and of the control group. `--control` has no schedule.
Cause: a stage of the schedule needs a majority of all members' clocks
(crates/lotus-days/src/progress.rs).
"""

import itertools
import time

from support.cluster import Cluster, require_condition, run_case
from support.schedule import create_schedule


def check_case(directory, is_control):
    cluster = Cluster(directory, node_count=6, partition_count=2)
    cluster.initialize({} if is_control else create_schedule(7200, 7300)).start_nodes()
    require_condition(cluster.accepts_order(15), "the market is not open")
    time.sleep(2)
    status = cluster.fetch_status()
    partitions = [{r["node"] for r in group["replicas"]} for group in status["partitions"]]
    control = {replica["node"] for replica in status["control"]["replicas"]}
    nodes = next(
        nodes
        for nodes in map(set, itertools.combinations(range(6), 3))
        if 2 * len(nodes & control) > len(control) and len(nodes & partitions[0]) >= 2
    )
    cluster.kill_nodes()
    cluster.start_nodes(*nodes, wait=False)
    is_trading = cluster.accepts_order(20)
    got = "trading" if is_trading else cluster.run_command("admin market", check=False).text
    return is_trading, "partition 0 trades within 20 s", got[:400]


run_case(check_case)
