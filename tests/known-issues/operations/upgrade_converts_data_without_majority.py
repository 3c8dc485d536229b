"""Two of five nodes convert their data directories to 0.4.0 although a majority never ran it at once,
so 0.3.0 cannot start them again.

Promise: "A node waits, and changes no file, until most nodes run 0.4.0. Until then the old release
can start it again; afterwards only the backup leads back" (CHANGELOG.md).
Trigger: all five nodes are stopped. The operator starts nodes 0 and 1 with 0.4.0, stops node 1,
starts node 2, and then goes back to 0.3.0. `--control` omits the start of node 2.
Cause: wait_for_majority (crates/lotus/src/commands/node/upgrade.rs) only ever extends
`upgraded_nodes`, so it counts a peer that has stopped or gone back. Node 2 then follows through
UpgradeEvidence.
Optional: it needs the binary of release 0.3.0 in LOTUS_030.
"""

import os
import signal
import time

from support.cluster import LOTUS, Cluster, run_case


def check_case(directory, is_control):
    old_binary = os.environ["LOTUS_030"]
    cluster = Cluster(directory, node_count=5, binary=old_binary).initialize().start_nodes()
    cluster.submit_order(1, f"new buy {cluster.symbols[0]} 1 10 --tif gtc")
    cluster.kill_nodes(signal_number=signal.SIGTERM)

    cluster.binary = LOTUS
    cluster.start_nodes(0, 1, wait=False)
    time.sleep(3)
    cluster.kill_nodes(1, signal_number=signal.SIGTERM)
    time.sleep(1)
    if not is_control:
        cluster.start_nodes(2, wait=False)
        time.sleep(5)
    cluster.kill_nodes(signal_number=signal.SIGTERM)

    cluster.binary = old_binary
    cluster.start_nodes(wait=False)
    time.sleep(4)
    nodes = [node for node, process in cluster.processes.items() if process.poll() is not None]
    causes = [
        (directory / f"cluster-{node}.log").read_text().splitlines()[-1][-90:] for node in nodes
    ]
    return not nodes, "0.3.0 starts every node", f"nodes {nodes} exit {causes[:1]}"


run_case(check_case)
