"""An idle partition's recorded output does not give way under twice the reserve, so the disk turns
critical and orders can be refused.

Promise: storage.md: when "Less than twice `disk_reserve_size` is available", "The oldest chunks are
deleted".
Trigger: A partition has 3 x 13 MB of chunks and is then idle. Other data takes the free space from
above twice the reserve of 32 MiB to just under the reserve, at 4 MiB/s. Without the chunks, 65 MiB
would stay free. The control deletes the chunks by hand once less than twice the reserve is free.
Cause: `PartitionState::maintain_recording` in crates/lotus-partition/src/recording/mod.rs starts an
update only at the level `critical`. Above it, `ChunkStore::update_chunks` runs only when that same
partition writes a chunk.
"""

import ctypes
import shutil
import subprocess
import time

from support.cluster import CLEANUP, Cluster, require_condition, run_case
from support.native import BUY, Connection

from lotus_exchange import messages

MEBIBYTE, RESERVE_MEBIBYTES, CLONE_NEWNS = 2**20, 32, 0x20000


def mount_small_disk(directory):
    require_condition(
        ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace"
    )
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory], check=True)
    CLEANUP.callback(subprocess.run, ["umount", "--lazy", directory])


def check_case(directory, is_control):
    mount_small_disk(directory)
    cluster = Cluster(
        directory,
        2,
        {
            "disk_reserve_size": f"{RESERVE_MEBIBYTES}MiB",
            "disk_warning_size": "128MiB",
            "journal_segment_size": "4MiB",
            "session_rate": 0,
            "firm_rate": 0,
        },
    )

    def list_chunks():
        return list(cluster.directory.glob("node-*/data/group-0/output-*"))

    connection = Connection(cluster, 10)
    while sum(path.stat().st_size for path in list_chunks()) < 36 * MEBIBYTE:
        connection.send_unfilled_orders(cluster.symbols[0], 20_000)
    time.sleep(2)

    free_mebibytes = shutil.disk_usage(directory).free // MEBIBYTE
    require_condition(free_mebibytes > 3 * RESERVE_MEBIBYTES, f"only {free_mebibytes} MiB are free")
    refused_count, remaining_mebibytes = 0, 2 * RESERVE_MEBIBYTES + 8
    with (directory / "other-data").open("wb", buffering=0) as other_data:
        other_data.write(bytes((free_mebibytes - remaining_mebibytes) * MEBIBYTE))
        while remaining_mebibytes > RESERVE_MEBIBYTES - 4:
            other_data.write(bytes(MEBIBYTE))
            remaining_mebibytes -= 1
            if is_control and remaining_mebibytes < 2 * RESERVE_MEBIBYTES:
                for path in list_chunks():
                    path.unlink()
            for _ in range(25):
                outcome = connection.submit_order(cluster.symbols[1], BUY, 1, 90)
                refused_count += isinstance(outcome, messages.Refused)
                time.sleep(0.01)
    nodes = sorted({node for node, _ in cluster.find_log_lines("level=Critical")})
    return (
        not nodes,
        "no disk reaches the level critical",
        f"the nodes {nodes} reached it, and {refused_count} orders were refused",
    )


run_case(check_case)
