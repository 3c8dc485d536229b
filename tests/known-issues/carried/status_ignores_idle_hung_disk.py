"""Hangs the disk of a node that has no replica of a partition. `--control` takes one that has."""

from pathlib import Path

from support.cluster import Cluster, run_case, wait_until

NODE_COUNT = 4


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(directory, node_count=NODE_COUNT) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        replicas = cluster.list_replicas()
        [spare_node] = set(range(NODE_COUNT)) - set(replicas)
        node = replicas[-1] if is_control else spare_node
        cluster.inject_fault(node, "set_sync_delay", delay_us=600_000_000)
        is_noticed = wait_until(lambda: cluster.fetch_path(node, "/ready")[0] == 503, 15)
        return is_noticed, "/ready answers 503 within 15 s", str(cluster.fetch_path(node, "/ready"))


run_case(check_case)
