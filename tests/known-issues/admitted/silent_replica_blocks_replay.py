"""After the upgrade from 0.3.0, a dead node that retained more days keeps a session from trading
again once the nodes that received `resume-without` have restarted. `--control` does not restart them.

Optional: it needs the binary of release 0.3.0 in LOTUS_030.
"""

import os
import signal
import time

from support.cluster import LOTUS, Cluster, require_condition, run_case
from support.native import OrderConnection


def check_case(directory, is_control):
    cluster = Cluster(directory, binary=os.environ["LOTUS_030"])
    cluster.initialize({"retained_days": 0, "discard_unarchived_days": "true"})
    text = (cluster.directory / "cluster.toml").read_text()
    require_condition("retained_days = 0" in text, "no retention in the cluster file")
    cluster.start_nodes(0, 1, wait=False)
    time.sleep(1)
    (cluster.directory / "cluster.toml").write_text(
        text.replace("retained_days = 0", "retained_days = 9")
    )
    cluster.start_nodes(2)
    (cluster.directory / "cluster.toml").write_text(text)
    cluster.require_readiness()
    for _ in range(2):
        cluster.submit_order(1, f"new buy {cluster.symbols[0]} 1 10")
        cluster.run_command("admin end-day")
        cluster.run_command("admin phase continuous")
    time.sleep(4)
    cluster.kill_nodes(signal_number=signal.SIGTERM)
    cluster.binary = LOTUS
    cluster.start_nodes(0, 1, wait=False)
    time.sleep(5)
    cluster.run_command("admin resume-without 2 --disks-are-current --old-machines-are-erased")
    require_condition(cluster.accepts_order(20), "the upgraded partition does not trade")
    for node in () if is_control else (0, 1):
        cluster.kill_nodes(node, signal_number=signal.SIGTERM)
        cluster.start_nodes(node, wait=False)
        time.sleep(3)
        require_condition(cluster.accepts_order(20), "the restarted partition does not trade")
    connection = OrderConnection(cluster, 0, 1)
    is_trading = connection.wait_for_acceptance(cluster.symbols[0], 20)
    cluster.run_command("status", check=False)
    got = "it trades" if is_trading else "its orders are refused, while other sessions trade"
    return is_trading, "the session trades within 20 s of its login", got


run_case(check_case)
