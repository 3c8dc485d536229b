"""A forced recovery with `--unconfirmed keep` fills orders that the venue had refused with 380=4.

Promise: "a refused request has had no effect and never will". 0.3.0 listed this as a known wrong
answer. 0.4.0 makes the operator choose it, or else the loss of acknowledged orders.
Trigger: the leader is cut off and alone stores some orders, which its successor refuses. The other
two disks are lost. With `--control` the former leader rejoins first.
Cause: in a cluster of three no survivor has heard of the successor, and `force-recovery`
(crates/lotus/src/commands/admin/recovery.rs) takes one choice for all requests of a partition.
"""

import subprocess
import time

from support.cluster import Cluster, require_condition, run_case, wait_until
from support.fix import Engine


def check_case(directory, is_control):
    cluster = Cluster(directory).initialize().start_nodes()
    time.sleep(2)
    symbol, (leader, *standbys) = cluster.symbols[0], cluster.list_replicas()
    cluster.submit_order(2, f"new sell {symbol} 100000 10 --tif gtc")
    buyer = Engine(1).log_on(cluster.get_fix_port(leader))
    command = [cluster.binary, "fault", "--dir", cluster.directory, f"0.3:cut:node={leader}"]
    fault, index = subprocess.Popen(command, stdout=subprocess.DEVNULL), 0
    deadline = time.monotonic() + 1.5
    while time.monotonic() < deadline and buyer.connection:
        index += 1
        buyer.send_message("D", f"11=buy{index}|55={symbol}|54=1|38=1|40=2|44=10")
        buyer.poll_for(0.005)
    require_condition(fault.wait() == 0, "lotus fault failed")
    cluster.kill_nodes(leader)
    port = cluster.get_fix_port(standbys[0])
    require_condition(wait_until(lambda: buyer.try_logon(port), 10, 0.3), "no logon")
    buyer.exchange_test_request("ReplayComplete")
    buyer.poll_for(2)
    refused_ids = {message[379] for message in buyer.find_messages("35=j|380=4")}
    require_condition(refused_ids, "no order was refused")
    buyer.close_connection()
    if is_control:
        cluster.start_nodes(leader)
        time.sleep(2)
        cluster.kill_nodes(leader)
    cluster.reboot_machines(*standbys)
    for node in standbys:
        cluster.erase_disk(node)
    cluster.start_nodes(leader, wait=False)
    time.sleep(3)
    cluster.run_command(
        "admin force-recovery --majority-lost --accept-data-loss --unconfirmed keep"
    )
    cluster.start_nodes(*standbys)
    fills = [fill for fill in cluster.list_fills(1) if fill["client_order_id"] in refused_ids]
    got = f"{len(fills)} of {len(refused_ids)} refused orders were filled"
    return not fills, "no fill of an order that was refused with 380=4", got


run_case(check_case)
