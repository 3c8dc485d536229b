"""For about 200 ms after its return, a partition that has missed a temporary raise of a credit limit
lets the firm trade past the limit.

Promise: guarantees.md: "No trade takes a firm or risk group past its credit limit".
Trigger: the limit is 1,000 on two partitions. While one is down, the operator raises it to 4,000,
the firm trades 900 in the other, and the operator sets 1,000 again. The firm sends orders while the
partition returns. `--control` leaves the partition running.
Cause: the returning partition sees no change of the limit, so it uses its share until the other
asks again for its deficit (`refill_credit` in crates/lotus-partition/src/credit/requests.rs).
"""

import time

from support.cluster import Cluster, require_condition, run_case
from support.native import BUY, IMMEDIATE_OR_CANCEL, OrderConnection


def check_case(directory, is_control):
    cluster = Cluster(directory, node_count=6, partition_count=2)
    cluster.initialize().start_nodes()
    cluster.run_command("admin set-limits 1 --max-traded-notional 1000")
    for symbol in cluster.symbols:
        cluster.submit_order(2, f"new sell {symbol} 1000 10 --tif gtc")
    first_nodes = cluster.list_replicas(0)
    stopped_nodes = sorted(set(cluster.list_replicas(1)) - set(first_nodes))[-2:]
    require_condition(len(stopped_nodes) == 2, "the partitions share a majority")
    if not is_control:
        cluster.kill_nodes(*stopped_nodes)
        time.sleep(2)
    cluster.run_command("admin set-limits 1 --max-traded-notional 4000 --timeout 2", check=False)
    result = cluster.submit_order(1, f"new buy {cluster.symbols[0]} 90 10 --tif ioc")
    require_condition(result.is_filled, "the first trade is missing")
    cluster.run_command("admin set-limits 1 --max-traded-notional 1000 --timeout 2", check=False)
    time.sleep(1)
    session = OrderConnection(
        cluster, next(node for node in range(6) if node not in stopped_nodes), 1
    )
    if not is_control:
        cluster.start_nodes(*stopped_nodes, wait=False)
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        session.socket.sendall(
            session.encode_order(cluster.symbols[1], BUY, 5, 100000, IMMEDIATE_OR_CANCEL)
        )
        session.receive_frames(0.002)
    session.close()
    require_condition(cluster.accepts_order(20, 1, 4), "partition 1 has not returned")
    value = sum(float(fill["price"]) * fill["quantity"] for fill in cluster.list_fills(1))
    return value <= 1000, "the firm trades at most 1000 today", f"it trades {value:g}"


run_case(check_case)
