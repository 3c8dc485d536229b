"""Operator procedures and journal exports that several reproductions share."""

import csv
import random
import shutil

from .cluster import require_condition, run_lotus, wait_until
from .native import BUY, CANCELED, IMMEDIATE_OR_CANCEL, REFUSED, OrderConnection


def get_data_directory(cluster, node):
    return cluster.directory / f"node-{node}/data"


def replace_data_directory(cluster, node, source=None):
    """Replaces the data directory of the stopped `node` with a copy of `source`, or deletes it."""
    shutil.rmtree(get_data_directory(cluster, node))
    if source:
        shutil.copytree(source, get_data_directory(cluster, node))


def wait_for_replicas(cluster):
    require_condition(
        wait_until(
            lambda: (
                cluster.is_ready()
                and "Not every" not in cluster.run_command("status", check=False).output
            ),
            20,
        ),
        "a replica is not ready after 20 s",
    )


def force_recovery(cluster, options=""):
    """Waits until the dry run lists partition 0 and the control group, and then forces both."""

    def is_listed():
        output = cluster.run_command("admin force-recovery", options, check=False).output
        return "The control group" in output and (
            "Partitions [0] wait" in output or "Partition 0 continues" in output
        )

    require_condition(
        wait_until(is_listed, 15), "force-recovery does not list both groups after 15 s"
    )
    cluster.run_command("admin force-recovery --accept-data-loss --timeout 15", options)


def export_quantities(directory):
    """Returns the quantities of the trades in `directory`, or the error message of the export."""
    result = run_lotus("journal export --kind trades --dir", directory, check=False)
    if result.returncode:
        return result.stderr.strip()
    return [int(row["quantity"]) for row in csv.DictReader(result.stdout.splitlines())]


def seal_entries_file(cluster, symbol):
    """Sends orders until node 0 seals an entries file, because retention deletes only sealed files."""
    connection = OrderConnection(cluster, 4)
    require_condition(connection.wait_for_replay(), "the login of session 4 failed")
    while not list(cluster.directory.glob("node-0/data/group-0/entries-*-*")):
        connection.frames.clear()
        connection.send_bytes(
            b"".join(
                connection.encode_order(
                    symbol, random.getrandbits(62), BUY, 1, 10_000, IMMEDIATE_OR_CANCEL
                )
                for _ in range(1000)
            )
        )
        require_condition(
            connection.receive_until(
                lambda: len(connection.list_frames(CANCELED, REFUSED)) == 1000
            ),
            "an order has no outcome",
        )
    connection.close()
