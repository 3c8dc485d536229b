"""A restarted node with a gap that only a dead peer can fill answers 503 on `/ready` while that peer
is down, although it votes and serves orders.

Promise: docs/operators/monitoring.md: for `/ready`, "a gap of a catch-up that no reachable replica
can fill" does not count. `is_restoring`: "Neither healing nor a gap that no replica can fill may"
keep a node out of service. Load balancers route members by `/ready`.
Trigger: one standby is down while the log grows. One sector of the other standby's old history goes
bad, the leader dies, and the first standby restarts. Both survivors lack a few old entries, and
trade. The restarted one stays unready. `--control` leaves the sector intact.
Cause: `is_restoring` (crates/lotus-replication/src/consensus/reporting.rs) counts the gaps at the
end of Recovery unless every voting peer is `Backfilling`, which a dead one is not. The fix of
unfillable_gap_withdraws_all_gateways kept that rule on purpose, because the dead peer can hold the
last copy.
"""

import time

from support.cluster import Cluster, require_condition, run_case, wait_until
from support.damage import list_files

SETTINGS = {"order_deadline": "2s", "failure_timeout": "1s", "session_rate": 0, "firm_rate": 0}


def check_case(directory, is_control):
    cluster = Cluster(directory).initialize(SETTINGS).start_nodes()
    leader, standby, restarted_node = cluster.list_replicas()
    connection = cluster.connect_session(leader, 1)
    cluster.kill_nodes(restarted_node)
    connection.grow_log(cluster.symbols[0], 900_000)
    time.sleep(2)
    if not is_control:
        with list_files(cluster, standby, "entries-*")[0].open("r+b") as file:
            file.seek(1 << 20)
            file.write(b"\x55" * 512)
    cluster.kill_nodes(leader)
    cluster.start_nodes(restarted_node, wait=False)
    require_condition(cluster.accepts_order(20), "the survivors do not trade")
    time.sleep(8)

    is_ready = wait_until(lambda: cluster.fetch_path(restarted_node, "/ready")[0] == 200, 15)
    connection = cluster.connect_session(restarted_node, 2)
    require_condition(
        connection.wait_for_acceptance(cluster.symbols[0], 5), "the restarted node accepts no order"
    )
    responses = [cluster.fetch_path(node, "/ready") for node in (restarted_node, standby)]
    return (
        is_ready,
        "200 from /ready of the restarted node, which accepts orders",
        f"{responses[0]}, and {responses[1]} from the other survivor",
    )


run_case(check_case)
