"""`cut-journal` does not free a standby site whose backlog exceeds its own part of the day.

Promise: data-operations.md: "If no day has closed, set it to 0 and also run `cut-journal` ...
Everything resumes by itself".
Trigger: the standby site's disks become `critical`, and the primary site then logs twice as much
as the standby site holds. In `--control` it logs nothing more.
Cause: the standby site makes only one cut, at its own position
(crates/lotus-partition/src/mirror/early_cut.rs).
Optional: it needs a release build, and 2 GB of memory for its disks.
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


def fill_disk(site):
    """Nodes delete recorded output when space is low, so the disk is filled several times."""
    for _ in range(10):
        byte_count = int((get_free_mebibytes(site) - RESERVE_MEBIBYTES + 1) * MEBIBYTE)
        with (site.directory / "other-data").open("ab", buffering=0) as file:
            file.write(bytes(max(byte_count, 0)))
        time.sleep(0.5)


def write_entries_files(venue, session, file_count):
    connection = Connection(venue.east, session)
    group_directory = venue.east.directory / "node-0/data/group-0"
    while len(list(group_directory.glob("entries-*"))) < file_count:
        connection.send_unfilled_orders(venue.symbols[0], 20_000)
    connection.close()


def check_venue(venue, is_control):
    east, west = venue.east, venue.west
    venue.start_primary()
    venue.start_standby()
    time.sleep(2)
    write_entries_files(venue, 10, 3)
    west.wait_until_following()
    time.sleep(3)
    fill_disk(west)
    if not is_control:
        write_entries_files(venue, 11, 7)
    east.run_command("admin", "set", "retained_days=0")
    east.run_command("admin", "cut-journal")

    def is_following():
        return (lag_ms := west.fetch_site_status().get("lag_ms")) is not None and lag_ms < 1000

    has_resumed = wait_until(is_following, 25)
    print(west.run_command("standby", "status", check=False).text)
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
                ["mount", "-t", "tmpfs", "-o", "size=1g,mode=700", "tmpfs", directory], check=True
            )
        venue = Venue(root, partition_count=1, settings=SETTINGS)
        try:
            return check_venue(venue, is_control)
        finally:
            venue.stop_sites()
            subprocess.run(["umount", "--lazy", *directories])


run_reproduction(run_case)
