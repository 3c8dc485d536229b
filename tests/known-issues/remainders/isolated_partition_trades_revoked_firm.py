"""A4: a partition that returns before it reaches the other nodes uncrosses the order of a revoked firm.

The revocation is committed during the partition's outage. --control restores all links at once.
"""

import json
import time

from support.venue import (
    BUY,
    IS_CONTROL,
    SELL,
    Cluster,
    Session,
    create_schedule,
    get_partition,
    messages,
    require_condition,
    run_case,
    sleep_until,
    wait_until,
)

PARTITION_COUNT, CLOSE_OFFSET = 4, 20


def is_trading(cluster, node, partition):
    try:
        statuses = json.loads(cluster.send_admin_request(node, "/status"))["partitions"]
    except OSError:
        return False
    return any(
        (status["partition"], status["phase"]) == (partition, "trading") for status in statuses
    )


def block_peers(cluster, node, peers):
    cluster.inject_fault(
        node, kind="set_blocked_peers", inbound=sorted(peers), outbound=sorted(peers)
    )


def check_revoked_order():
    origin, partition = int(time.time()), get_partition("AAPL", PARTITION_COUNT)
    settings = [
        *create_schedule(origin, [-400, -300, -200, -100, CLOSE_OFFSET, 900]),
        "failure_timeout=500ms",
        "heal_delay=1h",
    ]
    with Cluster(
        ["AAPL,0.01,1,100.00"], settings, node_count=6, partition_count=PARTITION_COUNT
    ) as cluster:
        cluster.start_nodes()
        replicas = cluster.fetch_status()["partitions"][partition]["replicas"]
        gateway, *isolated_nodes = [replica["node"] for replica in replicas]
        Session(cluster, 1, gateway).enter_order(BUY, 10, "100.00")
        Session(cluster, 2, gateway).enter_order(SELL, 10, "100.00")
        for node in isolated_nodes:
            block_peers(cluster, node, set(cluster.processes) - {node})
        output = cluster.run_admin("revoke-firm", 1, "--timeout", 5, check=False)
        require_condition("committed" in output, f"the revocation is not committed: {output}")
        require_condition(
            time.time() < origin + CLOSE_OFFSET, "the firm was revoked after the close"
        )
        sleep_until(origin + CLOSE_OFFSET + 2)
        return_time = time.time()
        if not IS_CONTROL:
            for node in isolated_nodes:
                block_peers(cluster, node, set(cluster.processes) - set(isolated_nodes))
            wait_until(
                lambda: any(is_trading(cluster, node, partition) for node in isolated_nodes), 15
            )
            # Longer than the leader's REFERENCE_TIMEOUT of 5 s.
            time.sleep(7)
        for node in isolated_nodes:
            cluster.inject_fault(node, kind="clear")
        require_condition(wait_until(cluster.is_ready, 40), "the cluster is not ready after 40 s")
        trades = Session(cluster, 2, gateway).collect_messages(messages.Executed, 2)
        print(
            f"seconds from the return to each trade: {[round(t.timestamp / 1e9 - return_time, 1) for t in trades]}"
        )
        return not trades, "0 trades with the revoked firm", len(trades)


run_case(check_revoked_order)
