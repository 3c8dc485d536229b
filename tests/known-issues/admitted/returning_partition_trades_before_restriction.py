"""A firm trades although a kill switch for it waits on a node, and takes effect when that returns.

Promise: `kill-switch` reaches a partition that returns after the command has timed out
(docs/operators/commands.md, with this case as its exception).
Trigger: two of three nodes are down, and the engagement reaches only the third. That one stops, and
the other two return. With `--control` it keeps running.
Cause: a returning leader waits only 0.5 s for the nodes that may have a pending value
(journal/bugs/returning_partition_trades_before_restriction.md).
"""

import time

from support.cluster import Cluster, run_case


def check_case(directory, is_control):
    cluster = Cluster(directory).initialize().start_nodes()
    symbol = cluster.symbols[0]
    cluster.submit_order(1, f"new sell {symbol} 10 11 --tif gtc")
    time.sleep(1.5)
    cluster.kill_nodes(1, 2)
    time.sleep(3)
    result = cluster.run_command("admin kill-switch engage 1 --timeout 3", check=False)
    time.sleep(0.5)
    if not is_control:
        cluster.kill_nodes(0)
    cluster.start_nodes(1, 2, wait=False)
    if not cluster.accepts_order(15):
        raise RuntimeError("the partition does not return")
    is_filled = cluster.submit_order(2, f"new buy {symbol} 10 11 --tif ioc").is_filled
    got = (
        f"it is {'filled' if is_filled else 'canceled'}; the command had said: {result.text[:300]}"
    )
    return not is_filled, "the firm's offer does not trade", got


run_case(check_case)
