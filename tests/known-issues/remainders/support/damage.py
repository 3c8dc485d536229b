"""Builds a replica whose log ends before its retained history."""

import time

from .cluster import require_condition, wait_until

RETENTION = {"retained_days": 0, "discard_unarchived_days": "true"}
FORCE_COMMAND = "admin force-recovery --majority-lost --accept-data-loss --unconfirmed keep"


def list_files(cluster, node, pattern):
    return sorted(cluster.get_data_directory(node).glob(f"group-0/{pattern}"))


def cut_journal(cluster):
    """Cuts the journal, and waits until every node's retained history starts at that snapshot."""
    nodes = [node for node, process in cluster.processes.items() if process.poll() is None]
    before = {node: list_files(cluster, node, "start-*") for node in nodes}
    cluster.run_command("admin cut-journal")
    require_condition(
        wait_until(lambda: all(list_files(cluster, n, "start-*") != before[n] for n in nodes), 15),
        "the history has not expired",
    )
    time.sleep(1)


def damage_expired_entry(cluster, node):
    """Inverts one bit in the last frame of the stopped node's last entries file."""
    path = list_files(cluster, node, "entries-*")[-1]
    data = bytearray(path.read_bytes())
    data[next(index for index in range(len(data) - 1, 0, -1) if data[index]) - 1] ^= 1
    path.write_bytes(data)


def has_leader(cluster):
    partition = cluster.fetch_status()["partitions"][0]
    return partition["leader"] is not None and any(
        r["state"] == "leader" for r in partition["replicas"]
    )
