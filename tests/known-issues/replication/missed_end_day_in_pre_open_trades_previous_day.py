"""R18, C4: a partition in pre-open that has missed `end-day` opens the previous day, and trades its day orders.

Its replicas are cut off while `end-day` times out.
With --control, `end-day` is repeated after the partition's return.
"""

import time

from support.venue import (
    BUY,
    IS_CONTROL,
    SELL,
    Cluster,
    Session,
    get_partition,
    messages,
    require_condition,
    run_case,
    wait_until,
)

PARTITION_COUNT = 4


def check_missed_end_of_day():
    settings = ["failure_timeout=2s", "heal_delay=1h"]
    with Cluster(settings=settings, node_count=6, partition_count=PARTITION_COUNT) as cluster:
        cluster.start_nodes()
        partition = get_partition("AAPL", PARTITION_COUNT)
        Session(cluster, 1).enter_order(BUY, 10, "100.00")
        cluster.run_admin("phase", "pre-open")
        nodes = {
            replica["node"]
            for replica in cluster.fetch_status()["partitions"][partition]["replicas"]
        }
        leader = cluster.find_leader(partition)
        for node in nodes:
            peers = sorted(set(cluster.processes) - {node})
            cluster.inject_fault(node, kind="set_blocked_peers", inbound=peers, outbound=peers)
        print(cluster.run_admin("end-day", "--timeout", 4, check=False))
        for node in nodes - {leader}:
            cluster.inject_fault(node, kind="clear")
        time.sleep(4)
        cluster.inject_fault(leader, kind="clear")
        require_condition(wait_until(cluster.is_ready, 20), "the cluster is not ready after 20 s")
        day_numbers = {status["day_number"] for status in cluster.fetch_market()}
        require_condition(2 in day_numbers, "no partition has ended day 1")
        if IS_CONTROL:
            cluster.run_admin("end-day")
        print(cluster.run_admin("phase", "continuous"))
        seller = Session(cluster, 2)
        seller.enter_order(SELL, 10, "100.00")
        trade_count = len(seller.collect_messages(messages.Executed))
        actual = f"days {sorted({status['day_number'] for status in cluster.fetch_market()})}, {trade_count} trades"
        expected = "days [2], 0 trades"
        return actual == expected, expected, actual


run_case(check_missed_end_of_day)
