"""A standby site that is low on space and has no closed day is not freed by `set retained_days=0` and
`cut-journal`, and does not follow again.

Promise: "Setting `retained_days` or a cut frees even full disks". data-operations.md: "If no day
has closed, set it to 0 and also run `cut-journal` ... Everything resumes by itself". the setting
applies to the whole venue.
Trigger: both sites have one large open day, and their disks become `critical`. The operator runs
`set retained_days=0` and `cut-journal`. The primary site removes the closed part and trades again.
The standby site removes nothing and copies nothing more. In `--control`, only the primary's disks
fill up.
Cause: a cut of the journal is an entry, and `start_mirror_request`
(crates/lotus-partition/src/mirror.rs) requests no entry while `is_low_on_space`. So the standby
site has the new setting, but no closed day or part to remove.
"""

import ctypes
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from support.connection import Connection
from support.sites import Venue, require_condition, run_reproduction, wait_until

MEBIBYTE, RESERVE_MEBIBYTES, CLONE_NEWNS = 2**20, 32, 0x20000
SETTINGS = {
    "disk_reserve_size": f"{RESERVE_MEBIBYTES}MiB",
    "disk_warning_size": "128MiB",
    "journal_segment_size": "4MiB",
    "discard_unarchived_days": "true",
    "session_rate": 0,
    "firm_rate": 0,
}


def get_free_mebibytes(site):
    return shutil.disk_usage(site.directory).free / MEBIBYTE


def fill_disks(sites):
    """Nodes delete recorded output when space is low, so each disk is filled several times."""
    for _ in range(10):
        for site in sites:
            with (site.directory / "other-data").open("ab", buffering=0) as file:
                file.write(
                    bytes(
                        max(int((get_free_mebibytes(site) - RESERVE_MEBIBYTES + 1) * MEBIBYTE), 0)
                    )
                )
        time.sleep(0.5)


def write_open_day(venue):
    connection, group_directory = (
        Connection(venue.east, 10),
        venue.east.directory / "node-0/data/group-0",
    )
    while len(list(group_directory.glob("entries-*"))) < 3:
        connection.send_unfilled_orders(venue.symbols[0], 20_000)
    connection.close()


def check_venue(venue, is_control):
    east, west = venue.east, venue.west
    venue.start_primary()
    venue.start_standby()
    time.sleep(2)
    write_open_day(venue)
    west.wait_until_following()
    time.sleep(3)

    def is_order_accepted():
        arguments = [
            "--session",
            1,
            "--wait",
            0,
            "new",
            "buy",
            venue.symbols[0],
            1,
            "1",
            "--tif",
            "ioc",
        ]
        return east.run_command("order", *arguments, check=False).returncode == 0

    fill_disks([east] if is_control else [east, west])
    require_condition(not is_order_accepted(), "a `critical` disk refuses no order")
    east.run_command("admin", "set", "retained_days=0")
    east.run_command("admin", "cut-journal")
    require_condition(wait_until(is_order_accepted, 20), "the primary site does not resume")

    def is_following():
        return (lag_ms := west.fetch_site_status().get("lag_ms")) is not None and lag_ms < 1000

    has_resumed = wait_until(is_following, 25)
    print(west.run_command("standby", "status", check=False).text)
    for arguments in [
        ["admin", "set", "retained_days=0"],
        ["admin", "cut-journal", "--timeout", 2],
    ]:
        print(arguments, west.run_command(*arguments, check=False).text)
    removal_count = sum(
        path.read_text().count("removing a closed day") for path in venue.root.glob("west-*.log")
    )
    return (
        has_resumed and wait_until(is_following, 2),
        "the standby site removes the closed part and follows",
        f"lag_ms {west.fetch_site_status().get('lag_ms')}, {removal_count} removals, free MiB: "
        f"east {get_free_mebibytes(east):.0f}, west {get_free_mebibytes(west):.0f}",
    )


def run_case(is_control):
    require_condition(
        ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace"
    )
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with tempfile.TemporaryDirectory() as root:
        directories = [Path(root) / name for name in ["east", "west"]]
        for directory in directories:
            directory.mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=400m,mode=700", "tmpfs", directory], check=True
            )
        venue = Venue(root, partition_count=1, settings=SETTINGS)
        try:
            return check_venue(venue, is_control)
        finally:
            venue.stop_sites()
            subprocess.run(["umount", "--lazy", *directories])


run_reproduction(run_case)
