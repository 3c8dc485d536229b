"""After an outage, a Rust `Poller` spends its TLS handshakes on rebalancing connected sessions while
thousands are still disconnected.

Promise: clients.md, "After a failover, one `Poller` logs in about 2,000 idle sessions per second";
guarantees.md, cancel on disconnect does not fire because of a failover if the client returns in
time (20 s after a restart).
Trigger: TLS, and 18,000 idle sessions on one `Poller`. All nodes are killed, and restarted 3 s
later.
Cause: two of three sessions log in at another gateway than their first, and return to that 5 to 15
s later (`GatewaySelector::handle_timer`, lotus-client/src/session/selector.rs).
`get_reconnect_priority` is `None` for that probe, so it bypasses `delayed_timers`. `Poller::poll`
starts a waiting login only in an iteration without any handshake, so the optional moves have strict
priority. The logins fall to a third of their rate, or less under load.
Optional: it builds a load generator, and needs a release build and over a minute.
"""

import itertools
import time

from support.network import (
    IS_CONTROL,
    MEMBER_HOST,
    Cluster,
    require_condition,
    run_reproduction,
    wait_until,
)

# In the control, all sessions are back before the first return is due.
SESSION_COUNT = 1_500 if IS_CONTROL else 18_000


def reproduce():
    settings = {"order_deadline": "100ms", "threads": 1}
    with Cluster(session_count=SESSION_COUNT, firm_count=350, **settings) as cluster:
        cluster.start_cluster()
        load = cluster.start_load(MEMBER_HOST, SESSION_COUNT)
        for process in cluster.nodes.values():
            process.kill()
        for node in range(3):
            cluster.stop_node(node)
        time.sleep(3)
        start_index = len(load.rows)
        for node in range(3):
            cluster.start_node(node)
        wait_until(lambda: load.get_last("connected") > 0.99 * SESSION_COUNT, 70)
        rows = [row for row in load.rows[start_index:] if row["connected"]]
        require_condition(rows, "no session has logged in again")
        gains = [
            row["connected"] - earlier["connected"] for earlier, row in itertools.pairwise(rows)
        ]
        print(
            "(sessions gained, moves) in each second:",
            [(gain, row["disconnect_Move"]) for gain, row in zip(gains, rows[1:], strict=False)],
        )
        move_count = sum(
            row["disconnect_Move"] for row in rows if row["connected"] < SESSION_COUNT - 1000
        )
        return (
            move_count < SESSION_COUNT / 20,
            f"""
            expected under {SESSION_COUNT // 20} optional moves while over 1,000 sessions are disconnected; got {move_count},
            with {min(gains[:-1], default=0)} to {max(gains, default=0)} sessions gained per second and {len(rows)} s for all""",
        )


run_reproduction(reproduce)
