"""`halt --all` completes while the first request of an earlier `resume --all` is delayed.
`--control` starts the halt after the resumption has completed.
"""

import json
from pathlib import Path

from support.cluster import Cluster, require_condition, run_case
from support.proxy import DelayedCommand


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(directory) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        cluster.run_command("admin halt --all")
        resumption = DelayedCommand(cluster, "admin resume --all", "/command-ids")
        if is_control:
            resumption.is_released.set()
            resumption.process.wait(60)
        cluster.run_command("admin halt --all")
        resumption.is_released.set()
        exit_status = resumption.process.wait(60)
        require_condition(exit_status in (0, 1), f"`admin resume` exited with {exit_status}")
        [market] = json.loads(cluster.run_command("admin market --json").stdout)
        is_halted = market["is_venue_halted"]
        return is_halted, "the later command's halt stays", f"is_venue_halted is {is_halted}"


run_case(check_case)
