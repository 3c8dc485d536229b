"""After the documented step "Set `threads`", release 0.3.0 can neither take the backup for the upgrade
nor start a node again.

Promise: "A node waits, and changes no file, until most nodes run 0.4.0. Until then the old release
can start it again" (CHANGELOG.md), whose step 3 is a backup with the old release.
Trigger: follow step 2 of the upgrade. The list "Before the upgrade" in docs/operators/migration.md
says to set `threads` if nodes with different addresses share a machine. `--control` omits the
setting.
Cause: 0.3.0 refuses a cluster file with an unknown key, so every one of its commands and its nodes
fail.
Optional: it needs the binary of release 0.3.0 in LOTUS_030.
"""

import os
import time
from pathlib import Path

from support.cluster import Cluster, run_case


def check_case(directory, is_control):
    manual = (Path(os.environ["LOTUS_SOURCE"]) / "docs/operators/migration.md").read_text()
    section = manual.partition("## Before the upgrade")[2].partition("\n## ")[0]
    cluster = Cluster(directory, binary=os.environ["LOTUS_030"]).initialize().start_nodes()
    if "Set `threads`" in section and not is_control:
        path = cluster.directory / "cluster.toml"
        path.write_text(path.read_text().replace("[settings]\n", "[settings]\nthreads = 2\n"))
    backup = cluster.run_command("backup --to", directory / "backup", check=False)
    cluster.kill_nodes(0)
    cluster.start_nodes(0, wait=False)
    time.sleep(2)
    exit_status = cluster.processes[0].poll()
    return (
        backup.returncode == 0 and exit_status is None,
        "0.3.0 takes the backup and restarts a node",
        f"backup exits with {backup.returncode} ({backup.text.partition('cluster.toml')[2][:30]}), "
        f"and the node's exit status is {exit_status}",
    )


run_case(check_case)
