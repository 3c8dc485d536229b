"""One stopped partition keeps a firm from using its credit limit in a healthy one.

Promise: "partitions fail independently" (guarantees.md, ). docs/members/protection.md has this case
as an exception.
Trigger: a firm has a credit limit, and one partition is down. Its order is worth 60% of the limit,
and it has no other. `--control` stops no node.
Cause: a partition that is down keeps its share (`check_credit` in
crates/lotus-ledger/src/risk/mod.rs), and nothing is reclaimed by a timeout.
"""

import time

from support.cluster import Cluster, require_condition, run_case, wait_until


def check_case(directory, is_control):
    cluster = Cluster(directory, node_count=6, partition_count=2).initialize().start_nodes()
    cluster.run_command("admin set-limits 1 --max-traded-notional 1000")
    nodes = [node for node in cluster.list_replicas(1) if node not in cluster.list_replicas(0)][:2]
    require_condition(len(nodes) == 2, "the partitions share their nodes")
    if not is_control:
        cluster.kill_nodes(*nodes)
    time.sleep(2)
    require_condition(cluster.accepts_order(10), "partition 0 does not trade")
    command = f"new buy {cluster.symbols[0]} 60 10"
    is_accepted = wait_until(lambda: cluster.submit_order(1, command, False, 5).returncode == 0, 10)
    require_condition(
        is_accepted or "max_traded" in cluster.submit_order(1, command, False, 1).text,
        "the order is refused for another reason",
    )
    got = "accepted" if is_accepted else "refused for 10 s with InsufficientCredit"
    return is_accepted, "an order of 600 with an unused limit of 1000 is accepted", got


run_case(check_case)
