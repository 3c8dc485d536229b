"""After the upgrade, one dead node keeps a session from trading for as long as it stays dead.

Promise: trading continues with one replica down. 0.3.0 declared such reports expired after 4 s;
0.4.0 removed the timeout, and the README lists neither.
Trigger: under the previous release one node retains more days than the other two. It is dead when
the upgraded cluster starts, and a session logs in without a position. `--control` starts that node.
Cause: no retention boundary is logged until every node has reported its setting, and a replay of
unexpired reports waits without a limit (journal/retention-boundary.md, "Limits of the plan").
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
    cluster.start_nodes(*range(3 if is_control else 2), wait=False)
    if not is_control:
        time.sleep(5)
        cluster.run_command("admin resume-without 2 --disks-are-current")
    require_condition(cluster.accepts_order(20), "the upgraded partition does not trade")
    connection = OrderConnection(cluster, 0, 1)
    is_trading = connection.wait_for_acceptance(cluster.symbols[0], 20)
    cluster.run_command("status", check=False)
    got = "it trades" if is_trading else "its orders are refused, while other sessions trade"
    return is_trading, "the session trades within 20 s of its login", got


run_case(check_case)
