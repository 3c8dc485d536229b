"""A restart of one node during `set replicas=5` leaves four voters for a whole backfill, and a zone's
loss then stops the partition.

Promise: the change to five replicas survives the loss of a zone throughout. "A healthy group of
three gains its fourth voter only when the fifth is ready too" (docs/internals/replication.md). The
known window lasts three commits; this one lasts as long as the copy of the history.
Trigger: the fourth replica is ready, and the fifth still copies over a link with a delay. One voter
restarts, and is ready again. Then the zone with two of the four voters fails. `--control` leaves
out the restart.
Cause: `plan_step` (crates/lotus-replication/src/consensus/membership.rs) promotes the fourth voter
while any voter is unavailable. Once that has returned, `may_join` makes the fifth wait for its
whole history, and no step returns to three voters.
"""

import signal
import time

from support.cluster import Cluster, require_condition, run_case, wait_until

SETTINGS = {"order_deadline": "2s", "failure_timeout": "1s", "session_rate": 0, "firm_rate": 0}


def check_case(directory, is_control):
    cluster = Cluster(directory, node_count=5).initialize(SETTINGS).start_nodes()
    voters = cluster.list_replicas()
    fourth, fifth = sorted(set(range(5)) - set(voters))
    zone = [node for node in range(5) if node % 3 == fourth % 3]
    restarted_node = next(node for node in voters if node % 3 == 2)
    cluster.connect_session(voters[0], 1).grow_log(cluster.symbols[0], 700_000)
    cluster.delay_peers(fifth, {peer: 0.3 for peer in range(5) if peer != fifth})
    time.sleep(2)
    cluster.run_command("admin set replicas=5")

    def get_readiness(node):
        return cluster.fetch_replica(node).get("readiness")

    is_ready = wait_until(lambda: get_readiness(fourth) == "ready", 20, 0.02)
    require_condition(is_ready, "the fourth replica is not ready")
    require_condition(
        get_readiness(fifth) == "unavailable", "the fifth replica has already caught up"
    )
    if not is_control:
        cluster.kill_nodes(restarted_node, signal_number=signal.SIGTERM)
        cluster.start_nodes(restarted_node)
    time.sleep(3)
    last_voters = cluster.fetch_replica(restarted_node)["voters"]
    cluster.kill_nodes(*zone)
    is_trading = cluster.accepts_order(30)
    got = f"{'trading' if is_trading else 'no order is accepted'}, with the voters {last_voters}"
    return is_trading, f"trading within 30 s without the zone of nodes {zone}", got


run_case(check_case)
