"""When the disks' bandwidth is the limit, gateways refuse cancels as `Overloaded` while they admit
every order.

Promise: cancels are served ahead of new orders; the excess is refused at the gateway, and a firm
under an equal share is admitted.
Trigger: every node may write 2 MB/s (a cgroup limit), and order_deadline is 100 ms. Four firms send
60,000 orders per second and cancel each accepted one, which is about 1.7 times the capacity. Twelve
others send 200 in all.
Cause: `Credit::record_refusal` (lotus-gateway/src/window/credit.rs) counts the leader's
`DeadlineExpired` as a response with its own latency, which is just under the deadline. While the
log is behind, whole rounds have only such refusals, so `record_round` keeps resetting
`first_slow_round` and the order credit seldom starts. Cancels never expire, so their credit does
start. The excess orders are dropped at the leader whatever their firm, and acknowledgements take
two to ten deadlines. (From the code and the refusal reasons.)
Optional: it builds a load generator, and needs a release build and over a minute.
"""

import contextlib
import os
import time
from pathlib import Path

from support.network import IS_CONTROL, MEMBER_HOST, Cluster, require_condition, run_reproduction

WRITE_BYTES_PER_SECOND, MEASURED_SECONDS = 2_048_000, 15


def limit_write_rate(cleanup, pid, directory):
    device = os.stat(directory).st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}").resolve()
    number = ((path.parent if (path / "partition").exists() else path) / "dev").read_text().strip()
    is_version_1 = Path("/sys/fs/cgroup/blkio").is_dir()
    group = (
        Path("/sys/fs/cgroup/blkio" if is_version_1 else "/sys/fs/cgroup")
        / f"{directory.name}-{pid}"
    )
    group.mkdir()
    cleanup.callback(group.rmdir)
    if is_version_1:
        (group / "blkio.throttle.write_bps_device").write_text(f"{number} {WRITE_BYTES_PER_SECOND}")
    else:
        (group / "io.max").write_text(f"{number} wbps={WRITE_BYTES_PER_SECOND}")
    (group / "cgroup.procs").write_text(str(pid))


def reproduce():
    settings = {
        "order_deadline": "100ms",
        "threads": 1,
        "private_network": "true",
        "session_rate": 50_000,
    }
    with (
        contextlib.ExitStack() as cleanup,
        Cluster(session_count=200, firm_count=200, **settings) as cluster,
    ):
        cluster.start_cluster()
        heavy = cluster.start_load(MEMBER_HOST, 4, busy_sessions=4)
        light = cluster.start_load(MEMBER_HOST + 1, 12, first_session=100)
        if not IS_CONTROL:
            for process in cluster.nodes.values():
                limit_write_rate(cleanup, process.pid, cluster.root)
        heavy.set_rate(60_000)
        light.set_rate(200)
        time.sleep(4 + MEASURED_SECONDS)
        sum_heavy, sum_light = (
            lambda key, load=load: load.compute_sum(key, MEASURED_SECONDS)
            for load in (heavy, light)
        )
        require_condition(
            sum_heavy("accepted") > 50_000, f"only {sum_heavy('accepted')} orders were accepted"
        )
        refused_cancels, refused_orders = (
            sum_heavy("refused_cancel_Overloaded"),
            sum_heavy("refused_order_Overloaded"),
        )
        heavy_share, light_share = (
            1 - add("accepted") / add("offered") for add in (sum_heavy, sum_light)
        )
        print(
            f"refused orders: {heavy_share:.0%} of the heavy firms', {max(light_share, 0):.0%} of the light firms'"
        )
        print(
            "median time to an acceptance in each second, in ms:",
            [row["accepted_p50_ms"] for row in light.rows[-MEASURED_SECONDS:]],
        )
        return (
            refused_cancels <= max(refused_orders / 10, 1000)
            and light_share < max(heavy_share / 2, 0.02),
            f"""
            expected orders to yield to cancels, and heavy firms to light ones; got `Overloaded` for {refused_cancels} cancels and
            {refused_orders} orders, and {max(light_share, 0):.0%} of the light firms' orders refused against {heavy_share:.0%}""",
        )


run_reproduction(reproduce)
