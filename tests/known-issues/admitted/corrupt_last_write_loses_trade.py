"""An acknowledged trade vanishes unnoticed if two disks revert their last synced write.

Promise: an acknowledged order is on two nodes, and damage is reported instead of traded over. 0.3.0
listed this as a known loss. 0.4.0 declares it outside the fault model and has no test.
Trigger: one standby is down. Directly after a trade the other two nodes lose power, and the sectors
of their last log write read as their earlier contents. `--control` reverts nothing.
Cause: `replay_log` (crates/lotus-journal/src/log/replay.rs) takes padding after the position in
`log/end`, which is written every 100 ms, for a torn tail.
"""

from support.cluster import Cluster, require_condition, run_case
from support.native import ACCEPTED, BUY, EXECUTED, OrderConnection


def read_files(cluster, nodes, pattern):
    paths = [path for node in nodes for path in cluster.get_data_directory(node).glob(pattern)]
    return {path: path.read_bytes() for path in paths}


def trade_and_lose_power(directory, is_control):
    """Returns the stopped cluster, or None if a periodic write has recorded the trade."""
    directory.mkdir()
    cluster = Cluster(directory).initialize().start_nodes()
    symbol, (leader, standby, absent) = cluster.symbols[0], cluster.list_replicas()
    cluster.submit_order(2, f"new sell {symbol} 10 10 --tif gtc")
    cluster.kill_nodes(absent)
    buyer, nodes = OrderConnection(cluster, leader, 1), (leader, standby)
    buyer.wait_for_replay()
    buyer.receive_until(lambda *_: False, 3)
    segments = read_files(cluster, nodes, "log/segment-*")
    markers = read_files(cluster, nodes, "log/end") | read_files(cluster, nodes, "committed-*")
    buyer.socket.sendall(buyer.encode_order(symbol, BUY, 10, 100000))
    frames = buyer.receive_until(lambda template, _: template == EXECUTED, 5)
    cluster.reboot_machines(*nodes, absent)
    require_condition({ACCEPTED, EXECUTED} <= {frame[0] for frame in frames}, f"no trade: {frames}")
    if any(path.read_bytes() != content for path, content in markers.items()):
        return None
    if not is_control:
        for path, content in segments.items():
            path.write_bytes(content)
    return cluster


def check_case(directory, is_control):
    attempts = (trade_and_lose_power(directory / str(index), is_control) for index in range(8))
    cluster = next(filter(None, attempts), None)
    require_condition(cluster, "each attempt was recorded before the kill")
    cluster.start_nodes(wait=False)
    expected = "the acknowledged fill stands, or the partition waits for an operator"
    if not cluster.accepts_order(12):
        return True, expected, "the partition waits"
    count = len(cluster.list_fills(1))
    return count == 1, expected, f"the partition trades, and the buyer has {count} of 1 fills"


run_case(check_case)
