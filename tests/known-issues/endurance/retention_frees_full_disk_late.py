"""On a full disk, `set retained_days` removes no day until it has checked all of them, and orders are
refused meanwhile.

Promise: data-operations.md: "Free some space, or set `retained_days` ... Everything resumes by
itself"; "A day expires once most replicas (two of three) have copied it and read their copies
back".
Trigger: A venue has one large closed day, whose removal ends the level `critical`, and 160 later
days without any order. The disks become `critical`, and the operator sets `retained_days=1`. The
control has 2 later days.
Cause: `Retention::start_work` in crates/lotus-partition/src/retention.rs takes a new
`RetentionGoal` only after a pass over every retained day has ended, and `ClosedDays::run_step`
removes only the days under the boundary with which its pass has started. Each step is followed by a
pause of 120 ms, and with an `archive_directory` a step reads back only 512 KiB. The first removal
thus waits for the whole history at 4 MB/s for each replica: by calculation, about 14 hours for 250
days of 10 GB on a node, although the oldest day has expired after 4 minutes.
"""

import ctypes
import shutil
import subprocess
import time

from support.cluster import CLEANUP, Cluster, require_condition, run_case, wait_until
from support.native import BUY, Connection

from lotus_exchange import messages

MEBIBYTE, RESERVE_MEBIBYTES, CLONE_NEWNS = 2**20, 32, 0x20000
MAX_OUTAGE_SECONDS, TIMEOUT_SECONDS = 10, 30


def mount_small_disk(directory):
    require_condition(
        ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace"
    )
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", directory], check=True)
    CLEANUP.callback(subprocess.run, ["umount", "--lazy", directory])


def count_finished_days(cluster):
    partitions = [node["status"]["partitions"][0] for node in cluster.fetch_status()["nodes"]]
    return min(
        partition.get("retention", {}).get("finished_day_count", 0) for partition in partitions
    )


def check_case(directory, is_control):
    mount_small_disk(directory)
    cluster = Cluster(
        directory,
        1,
        {
            "disk_reserve_size": f"{RESERVE_MEBIBYTES}MiB",
            "disk_warning_size": "128MiB",
            "journal_segment_size": "4MiB",
            "session_rate": 0,
            "firm_rate": 0,
            "discard_unarchived_days": "true",
        },
    )
    symbol, group_directory = cluster.symbols[0], cluster.directory / "node-0/data/group-0"
    connection = Connection(cluster, 10)
    while len(list(group_directory.glob("entries-*"))) < 3:
        connection.send_unfilled_orders(symbol, 20_000)
    connection.close()
    day_count = 1 + (2 if is_control else 160)
    for _ in range(day_count):
        cluster.run_command("admin cut-journal")
    # Real days are far enough apart for the work of each to end.
    wait_until(lambda: count_finished_days(cluster) >= day_count, 50, interval=0.5)
    connection = Connection(cluster, 20)

    def is_order_accepted():
        return isinstance(connection.submit_order(symbol, BUY, 1, 90), messages.Accepted)

    require_condition(wait_until(is_order_accepted, 5), "no order is accepted before the fault")
    # The recorded output gives way, so the disk is filled several times.
    with (directory / "other-data").open("wb", buffering=0) as other_data:
        for _ in range(12):
            excess_length = shutil.disk_usage(directory).free - (RESERVE_MEBIBYTES - 1) * MEBIBYTE
            other_data.write(bytes(max(excess_length, 0)))
            connection.poll_for(0.5)
    require_condition(not wait_until(is_order_accepted, 3), "a `critical` disk refuses no order")

    cluster.run_command("admin set retained_days=1")
    start_time = time.monotonic()
    has_resumed = wait_until(is_order_accepted, TIMEOUT_SECONDS)
    outage_seconds = time.monotonic() - start_time
    removal_count = len(cluster.find_log_lines("removing a closed day"))
    return (
        has_resumed and outage_seconds < MAX_OUTAGE_SECONDS,
        f"orders are accepted within {MAX_OUTAGE_SECONDS} s of `set retained_days=1`",
        f"they are {'accepted' if has_resumed else 'still refused'} after {outage_seconds:.0f} s,"
        f" and the replicas have logged {removal_count} removals",
    )


run_case(check_case)
