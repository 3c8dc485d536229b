"""A cut-off partition expires its day orders at a close that the operator has postponed.

Promise: a committed change of the hours holds for the whole venue, and day orders last until its
end of day. docs/operators/reference-data.md has this case as an exception.
Trigger: two replicas of a partition are cut off from the other four nodes. The operator postpones
the close by two hours, and the cut lasts past the old end of day. `--control` cuts nothing.
Cause: a partition follows its issued day without the control group, and no day opens again after
its end (`enter_stage` in crates/lotus-days/src/progress.rs).
"""

import time

from support.cluster import Cluster, require_condition, run_case
from support.schedule import create_schedule


def check_case(directory, is_control):
    start_time, cluster = time.monotonic(), Cluster(directory, node_count=6, partition_count=2)
    cluster.initialize(create_schedule(38, 40) | {"heal_delay": "10m"}).start_nodes()
    symbol = cluster.symbols[0]
    require_condition(cluster.accepts_order(10), "the market is not open")
    cluster.submit_order(1, f"new buy {symbol} 10 10 --order-id 1")
    control = {replica["node"] for replica in cluster.fetch_status()["control"]["replicas"]}
    side = set(sorted(cluster.list_replicas(0), key=control.__contains__)[:2])
    others = set(range(6)) - side
    for node in () if is_control else range(6):
        cluster.block_peers(node, others if node in side else side)
    time.sleep(3)
    changes = [f"{key}={value}" for key, value in create_schedule(7200, 7300).items()]
    result = cluster.run_command("admin set --timeout 18", *changes[3:], check=False)
    require_condition(time.monotonic() < start_time + 36, f"the set-up was too slow: {result.text}")
    time.sleep(start_time + 44 - time.monotonic())
    for node in range(6):
        cluster.block_peers(node, [])
    cluster.require_readiness()
    require_condition(cluster.accepts_order(5, partition=1), f"no longer hours: {result.text}")
    is_open = cluster.accepts_order(5)
    is_live = cluster.submit_order(1, f"status {symbol} 1", check=False).returncode == 0
    got = (
        f"`set` exited with {result.returncode}; partition 1 trades, partition 0 is"
        f" {'open' if is_open else 'closed'}, and its day order is {'live' if is_live else 'gone'}"
    )
    return is_open and is_live, "both partitions trade on with their day orders", got


run_case(check_case)
