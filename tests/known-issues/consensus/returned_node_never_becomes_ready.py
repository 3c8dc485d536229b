"""A node that returns after healing stays in Recovery, and `/ready` answers 503, for as long as
another node is down.

Promise: a node that returns after healing "deletes its old replicas and gets its share again", and
with five replicas a node "rejoins by itself while three others run" (docs/operators/operations.md).
Trigger: five nodes in three zones, with `replicas = 5`. Nodes 0 and 2 are down for longer than
`heal_delay`; node 2 is alone in its zone. Node 0 returns with its disk, and all its partition
replicas recover. `--control` starts it before `heal_delay` has passed.
Cause: the control group has removed node 0 from its voters, and the layout keeps that replica as
retiring until the move settles, which needs node 2. The leader sends a nonmember nothing, so clause
5 of `advance_recovery` (crates/lotus-replication/src/consensus/recovery.rs) never holds. The
replica's own log still makes it a voter, so `is_learner` (reporting.rs) is false and
`check_restoration` fails.
"""

import time

from support.cluster import Cluster, require_condition, run_case, wait_until


def check_case(directory, is_control):
    cluster = Cluster(directory, node_count=5).initialize(options="--replicas 5").start_nodes()
    cluster.kill_nodes(0, 2)
    time.sleep(3 if is_control else 15)
    require_condition(cluster.accepts_order(3), "no order is accepted with three of five nodes")
    cluster.start_nodes(0, wait=False)
    is_ready = wait_until(lambda: cluster.fetch_path(0, "/ready")[0] == 200, 60)
    return is_ready, "node 0 is ready within 60 s", cluster.fetch_path(0, "/ready")


run_case(check_case)
