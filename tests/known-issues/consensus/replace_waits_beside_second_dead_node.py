"""With five replicas and two dead nodes, `lotus admin replace` waits for its whole timeout, an hour by
default, and names no cause.

Promise: `replace` works on a dead node, and if "a node that the move needs is down without a
replacement", "the drain is refused. Replace that node first" (docs/operators/operations.md).
Trigger: nodes 0 and 1 of five have been dead for longer than `heal_delay`. The operator replaces
node 0. The new node takes all its votes, and the command then prints "node 0 holds N replicas"
until it times out. `--control` leaves node 1 running.
Cause: healing moves the votes as soon as the new node runs, so `check_destinations`
(crates/lotus/src/commands/admin/nodes.rs) finds no group with node 0 as a target voter. The
retiring replicas stay until every target voter is ready (`is_replaced` in planner/mod.rs), which
needs node 1.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster, require_condition, run_case, wait_until

NEW_NODE, TIMEOUT_SECONDS = 5, 40


def check_case(directory, is_control):
    cluster = Cluster(directory, node_count=5).initialize(options="--replicas 5").start_nodes()
    cluster.reboot_machines(*([0] if is_control else [0, 1]))
    time.sleep(13)
    command = f"admin replace 0 --host 127.0.0.1 --base-port 9000 --timeout {TIMEOUT_SECONDS}"
    with ThreadPoolExecutor() as executor:
        future = executor.submit(cluster.run_command, command, check=False, timeout=90)
        cluster_file = cluster.directory / "cluster.toml"
        if wait_until(lambda: f"id = {NEW_NODE}\n" in cluster_file.read_text(), 10):
            time.sleep(0.5)
            cluster.start_nodes(NEW_NODE, wait=False)
        result = future.result()
    require_condition(cluster.accepts_order(10), "the partition accepts no order")
    is_correct = result.returncode == 0 or bool(re.search(r"\bnodes? \[?1\b", result.stderr))
    got = f"exit status {result.returncode}: {result.text[-100:]}"
    return is_correct, "node 0 is removed, or the command names node 1", got


run_case(check_case)
