"""With five replicas, two failed nodes stop the control group, so that no login can be revoked.

Promise: five replicas survive "any two nodes", so that "a node must be able to fail while another
is in maintenance or is being healed" (docs/operators/operations.md).
Trigger: five nodes in three zones, with `replicas = 5`. Nodes 0 and 2 are down for longer than
`heal_delay`; node 2 is alone in its zone. Node 0 returns, and 25 s later node 1 fails. No more than
two nodes are ever down, and the partitions trade, but every change of the control group fails.
`--control` leaves out the earlier outage of node 0.
Cause: `Draft::repair_control_group` (crates/lotus-placement/src/planner/repair.rs) shrinks the
group to three target voters, of which one is the dead node 2. While node 2 is dead it never grows
again, because `select_with_irreplaceable_voters` applies only if some voter is replaceable.
"""

import time

from support.cluster import Cluster, require_condition, run_case


def check_case(directory, is_control):
    cluster = Cluster(directory, node_count=5).initialize(options="--replicas 5").start_nodes()
    cluster.kill_nodes(*([2] if is_control else [0, 2]))
    time.sleep(15)
    if not is_control:
        cluster.start_nodes(0, wait=False)
    time.sleep(25)
    require_condition(
        len(cluster.fetch_status()["partitions"][0]["replicas"]) == 5, "replicas moved"
    )
    cluster.kill_nodes(1)
    require_condition(cluster.accepts_order(20), "no order is accepted with three of five nodes")
    result = cluster.run_command("admin revoke-login 5 --timeout 20", check=False)
    control = cluster.fetch_status()["control"]
    states = ", ".join(
        f"node {replica['node']} {replica['state']}" for replica in control["replicas"]
    )
    got = (
        f"exit status {result.returncode}, with the control replicas {states}: {result.text[:200]}"
    )
    return result.returncode == 0, "`revoke-login` succeeds with two of five nodes down", got


run_case(check_case)
