"""Two replicas that return with old disks trade on without an acknowledged trade.

Promise: guarantees.md has this row in its fault model; the README does not list it.
Trigger: a trade commits while one node is down. The other two return with copies of their disks
from before it. `--control` keeps their disks.
Cause: no surviving node has a committed position after the trade, so Recovery
(crates/lotus-replication/src/consensus/recovery.rs) finds no evidence of the loss.
"""

import shutil
import signal

from support.cluster import Cluster, require_condition, run_case


def check_case(directory, is_control):
    cluster = Cluster(directory).initialize().start_nodes()
    symbol = cluster.symbols[0]
    cluster.submit_order(2, f"new sell {symbol} 10 10 --tif gtc")
    cluster.kill_nodes(signal_number=signal.SIGTERM)
    for node in 0, 1:
        shutil.copytree(cluster.get_data_directory(node), directory / f"copy-{node}")
    cluster.start_nodes().kill_nodes(2)
    require_condition(cluster.submit_order(1, f"new buy {symbol} 10 10").is_filled, "no trade")
    cluster.reboot_machines(0, 1, 2)
    for node in () if is_control else (0, 1):
        cluster.erase_disk(node)
        shutil.copytree(directory / f"copy-{node}", cluster.get_data_directory(node))
    expected = "the acknowledged fill stands, or the partition waits"
    if not cluster.start_nodes(wait=False).accepts_order(15):
        return True, expected, "the partition waits"
    count = len(cluster.list_fills(1))
    return count == 1, expected, f"the partition trades, and the buyer has {count} of 1 fills"


run_case(check_case)
