"""The copy of a closed day starts 120 ms later for each earlier day that is retained, without bound by
default.

Promise: data-operations.md: at the end of a day each replica "copies the day there while trading
continues". The manual gives no time limit. After a year of hourly `cut-journal` the delay is 17
minutes, after ten years of days 5.
Trigger: 60 parts of a day are archived completely, and one more is cut. The control has 2 earlier
parts.
Cause: `Retention::start_work` in crates/lotus-partition/src/retention.rs creates a `ClosedDays`
with a `finished_count` of 0 for every new goal. It inspects each earlier copy again, with a pause
of 120 ms after each.
"""

import time

from support.cluster import Cluster, require_condition, run_case, wait_until

MAX_DELAY_SECONDS = 4


def check_case(directory, is_control):
    cluster = Cluster(directory, 1, {"threads": 3, "archive_directory": directory / "archive"})

    def count_copies(part_number):
        return len(list(directory.glob(f"archive/*/day-000001-part-{part_number:06}/partition-*")))

    part_count = 2 if is_control else 60
    for _ in range(part_count):
        cluster.run_command("admin cut-journal")
    is_archived = wait_until(lambda: count_copies(part_count) == len(cluster.processes), 80)
    require_condition(is_archived, "the earlier parts were not archived within 80 s")
    time.sleep(2)
    cluster.run_command("admin cut-journal")
    start_time = time.monotonic()
    wait_until(lambda: count_copies(part_count + 1), 20)
    delay_seconds = time.monotonic() - start_time
    return (
        delay_seconds < MAX_DELAY_SECONDS,
        f"a first copy of an empty part within {MAX_DELAY_SECONDS} s",
        f"{delay_seconds:.1f} s, after {part_count} earlier parts",
    )


run_case(check_case)
