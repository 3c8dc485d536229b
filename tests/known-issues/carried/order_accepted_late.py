"""Delays every node's syncs by 1.2 s, then sends one order with order_deadline=500ms.
`--control` delays nothing.
"""

import time

from support.cluster import ACCEPTED, BUY, REFUSED, Cluster, open_session, run_case


def check_case(directory, is_control):
    with Cluster(directory) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        connection = open_session(cluster, 0)
        for node in range(3):
            cluster.inject_fault(node, "set_sync_delay", delay_us=0 if is_control else 1_200_000)
        start_time = time.monotonic()
        template, _ = connection.submit_request(
            connection.encode_order("AAA", BUY, 1, 100000), timeout=25
        )
        latency = time.monotonic() - start_time
        outcome = {ACCEPTED: "Accepted", REFUSED: "Refused"}.get(template, f"template {template}")
        is_correct = template == REFUSED or (template == ACCEPTED and latency < 1)
        return (
            is_correct,
            "Refused, or Accepted within two deadlines (1 s)",
            f"{outcome} after {latency:.2f} s",
        )


run_case(check_case)
