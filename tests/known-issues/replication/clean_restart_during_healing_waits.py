"""G2, G15: a replica that is restarted cleanly while healing has four voters stays `probing`.

Syncs take 30 ms, which lengthens that step. With --control, the restart precedes the healing.
"""

import json
import signal
import time

from support.venue import IS_CONTROL, Cluster, require_condition, run_case, wait_until

TIMEOUT, SYNC_DELAY_US = 12, 30_000


def check_restart():
    with Cluster(partition_count=1, node_count=6, settings=["heal_delay=3s"]) as cluster:

        def count_voters():
            return len(
                json.loads(cluster.send_admin_request(leader, "/status"))["partitions"][0][
                    "replica"
                ]["voters"]
            )

        cluster.start_nodes()
        leader = cluster.find_leader()
        nodes = {replica["node"] for replica in cluster.fetch_status()["partitions"][0]["replicas"]}
        dead_node, restarted_node = sorted(nodes - {leader})
        cluster.kill_nodes(dead_node)
        cluster.set_sync_delay(SYNC_DELAY_US)
        deadline = time.monotonic() + 15
        while not IS_CONTROL and count_voters() < 4:
            require_condition(
                time.monotonic() < deadline, "the group did not have four voters within 15 s"
            )
        process = cluster.processes[restarted_node]
        cluster.kill_nodes(restarted_node, signal_number=signal.SIGTERM)
        require_condition(
            process.returncode == 0, f"node {restarted_node} exited with {process.returncode}"
        )
        time.sleep(1.5)
        cluster.start_nodes(restarted_node, wait=False)
        is_trading = wait_until(lambda: cluster.fetch_status().get("is_trading"), TIMEOUT)
        print(cluster.run_command("status", check=False).stdout)
        return (
            is_trading,
            f"trading within {TIMEOUT} s of the restart",
            "trading" if is_trading else "no leader",
        )


run_case(check_restart)
