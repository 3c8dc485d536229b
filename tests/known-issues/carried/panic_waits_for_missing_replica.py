"""Kills one standby, sequences a command that panics in AAA, and trades BBB. `--control` kills
no node.
"""

import time

from support.cluster import Cluster, open_session, run_case


def check_case(directory, is_control):
    with Cluster(directory, symbols=("AAA", "BBB")) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        leader, _, standby = cluster.list_replicas()
        if not is_control:
            cluster.kill_nodes(standby)
        connection = open_session(cluster, leader, "BBB")
        cluster.inject_fault(cluster.list_replicas()[0], "poison_instrument", symbol="AAA")
        time.sleep(1)
        is_accepted = connection.wait_for_acceptance("BBB", 15)
        return is_accepted, "an accepted order for BBB within 15 s", f"{is_accepted=}"


run_case(check_case)
