"""A standby rejoins with an empty disk, under load. `--control` keeps it running.

The result depends on the host: `--control` passes only with a release build on idle CPUs.
"""

from support.bench import check_each_second, run_bench
from support.cluster import run_case

RESTART_SECOND = 5


def check_case(directory, is_control):
    faults = [] if is_control else [f"{RESTART_SECOND - 1}:wipe:standby=S0000:1"]
    report = run_bench(
        directory,
        "--scenario steady --rate 100000 --burst-size 20 --sessions 600 --seconds 8",
        faults,
    )
    return check_each_second(report, RESTART_SECOND)


run_case(check_case)
