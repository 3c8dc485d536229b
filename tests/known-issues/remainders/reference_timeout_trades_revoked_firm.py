"""A4: a partition that restarts while the other nodes are paused uncrosses the order of a revoked firm after 5 s.

The revocation is committed during the partition's outage. --control does not pause the other nodes.
"""

import json
import signal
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


def check_revoked_order():
    origin = int(time.time())
    symbols = {get_partition(f"S{index}", PARTITION_COUNT): f"S{index}" for index in range(64)}
    instruments = [f"{symbol},0.01,1,100.00" for symbol in symbols.values()]
    settings = [
        *create_schedule(origin, [-400, -300, -200, -100, CLOSE_OFFSET, 900]),
        "failure_timeout=500ms",
        "heal_delay=1h",
    ]
    with Cluster(instruments, settings, node_count=6, partition_count=PARTITION_COUNT) as cluster:
        cluster.start_nodes()
        # The control group keeps its quorum without the replicas of a partition that includes node 5.
        replica_nodes = [
            [replica["node"] for replica in status["replicas"]]
            for status in cluster.fetch_status()["partitions"]
        ]
        partition, stopped_nodes = next(item for item in enumerate(replica_nodes) if 5 in item[1])
        gateway = min(set(cluster.processes) - set(stopped_nodes))
        Session(cluster, 1, gateway).enter_order(BUY, 10, "100.00", symbols[partition])
        Session(cluster, 2, gateway).enter_order(SELL, 10, "100.00", symbols[partition])
        cluster.kill_nodes(*stopped_nodes, signal_number=signal.SIGTERM)
        output = cluster.run_admin("revoke-firm", 1, "--timeout", 5, check=False)
        require_condition("committed" in output, f"the revocation is not committed: {output}")
        require_condition(
            time.time() < origin + CLOSE_OFFSET, "the firm was revoked after the close"
        )
        sleep_until(origin + CLOSE_OFFSET + 2)
        paused_processes = [] if IS_CONTROL else list(cluster.processes.values())
        for process in paused_processes:
            process.send_signal(signal.SIGSTOP)
        return_time = time.time()
        cluster.start_nodes(*stopped_nodes, wait=False)
        if paused_processes:
            wait_until(
                lambda: any(is_trading(cluster, node, partition) for node in stopped_nodes), 20
            )
            # Longer than the leader's REFERENCE_TIMEOUT of 5 s.
            time.sleep(7)
        for process in paused_processes:
            process.send_signal(signal.SIGCONT)
        require_condition(wait_until(cluster.is_ready, 40), "the cluster is not ready after 40 s")
        trades = Session(cluster, 2, gateway).collect_messages(messages.Executed, 2)
        print(
            f"seconds from the return to each trade: {[round(t.timestamp / 1e9 - return_time, 1) for t in trades]}"
        )
        return not trades, "0 trades with the revoked firm", len(trades)


run_case(check_revoked_order)
