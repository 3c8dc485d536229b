"""A login whose row was deleted under 0.1.0 stays active if the venue has passed through 0.4.0.

Promise: 0.3.0 listed this as a known security hole, and 0.4.0 no longer does. Its changelog allows
an upgrade with or without the releases in between.
Trigger: the repository's cluster of 0.1.0, in which session 3 got a new secret and then lost its
row, runs on 0.3.0, on 0.4.0 and then on this one. `--control` upgrades directly.
Cause: a rolling upgrade cannot tell that record from one of `add-login`, which must keep trading
(journal/bugs/upgrade_keeps_deleted_rows.md).
Optional: it needs the binaries of releases 0.3.0 and 0.4.0 in LOTUS_030 and LOTUS_040.
"""

import os
import signal
import subprocess
import time

from support.cluster import LOTUS, Cluster, require_condition, run_case


def check_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.directory.mkdir(0o700)
    path = "crates/lotus/tests/histories/format-1-deleted-rows.tar.gz"
    archive = os.path.join(os.environ["LOTUS_SOURCE"], path)
    subprocess.run(["tar", "--no-same-owner", "-xzf", archive, "-C", cluster.directory], check=True)
    releases = [] if is_control else [os.environ["LOTUS_030"], os.environ["LOTUS_040"]]
    for cluster.binary in [*releases, LOTUS]:
        cluster.kill_nodes(signal_number=signal.SIGTERM)
        cluster.start_nodes()
        time.sleep(3)
    rows = [row for row in cluster.run_command("admin logins").stdout.split() if row[:2] == "3,"]
    require_condition(rows, "session 3 is unknown")
    return "active" not in rows[0], "session 3 is suspended", f"`admin logins` has {rows[0]}"


run_case(check_case)
