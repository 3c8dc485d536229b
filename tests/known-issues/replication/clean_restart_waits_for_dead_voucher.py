"""G2: a cleanly stopped replica stays `probing` beside a replica that has run since its stop.

A standby stops by SIGTERM, the leader is killed, and the standby starts again.
With --control, the other standby is killed instead of the leader.
"""

import signal

from support.venue import (
    IS_CONTROL,
    SELL,
    Cluster,
    Session,
    require_condition,
    run_case,
    wait_until,
)

TIMEOUT = 15


def check_restart():
    with Cluster(partition_count=1) as cluster:
        cluster.start_nodes()
        leader = cluster.find_leader()
        standby, restarted_node = sorted(set(range(3)) - {leader})
        Session(cluster, 1, leader).enter_order(SELL, 10, "100.00")
        process = cluster.processes[restarted_node]
        cluster.kill_nodes(restarted_node, signal_number=signal.SIGTERM)
        require_condition(
            process.returncode == 0, f"node {restarted_node} exited with {process.returncode}"
        )
        require_condition(cluster.find_leader() == leader, "the leader changed")
        cluster.kill_nodes(standby if IS_CONTROL else leader)
        cluster.start_nodes(restarted_node, wait=False)
        is_trading = wait_until(lambda: cluster.fetch_status().get("is_trading"), TIMEOUT)
        print(cluster.run_command("status", check=False).stdout)
        return (
            is_trading,
            f"trading within {TIMEOUT} s of the restart",
            "trading" if is_trading else "no leader",
        )


run_case(check_restart)
