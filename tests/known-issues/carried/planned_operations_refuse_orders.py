"""Restarts each node in turn with SIGTERM, under load. `--control` restarts none.

The result depends on the host: `--control` passes only with a release build on idle CPUs. There
the restarts of three nodes miss nothing; the miss was measured on 16.
"""

from support.bench import check_each_second, run_bench
from support.cluster import run_case


def check_case(directory, is_control):
    faults = [] if is_control else [f"{1 + 4 * node}:stop:node={node}:1" for node in range(3)]
    return check_each_second(
        run_bench(directory, "--scenario steady --scale 0.05 --seconds 12", faults)
    )


run_case(check_case)
