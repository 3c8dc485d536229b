"""A standby rejoins with an empty disk, under load. `--control` keeps it running.

The result depends on the host: `--control` passes only with a release build on idle CPUs.
"""

from support.bench import check_each_second, run_bench
from support.cluster import run_case

RESTART_SECOND = 6


def check_case(directory, is_control):
    faults = [] if is_control else [f"{RESTART_SECOND - 2}:wipe:standby=S0000:2"]
    report = run_bench(
        directory, "--scenario steady --scale 0.1875 --sessions 600 --seconds 10", faults
    )
    return check_each_second(report | {"seconds": report["seconds"][RESTART_SECOND:]})


run_case(check_case)
