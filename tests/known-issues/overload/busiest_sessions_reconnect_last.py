"""After an outage, a Rust `Poller` logs its busiest sessions in after thousands of almost idle ones.

Promise: protocol.md, "Reconnect sessions that have a request at once", which clients.md says that
the library does; poller.rs, "the busy ones of a failed gateway get in first"; nodes restart after a
power cut.
Trigger: TLS, and 15,000 sessions on one `Poller`, of which 12 send 80% of 10,000 orders per second.
All nodes are killed, and restarted 3 s later. A network overload has the same effect; there the
busy sessions waited 38 s, and cancel on disconnect removed their orders.
Cause: `Poller::poll` (lotus-client/src/poller.rs) starts handshakes in the order (priority, timer,
index). A session that gets its first request has the timer `URGENT_DEADLINE`, which is 0. One that
has used up its failover attempts has a real `retry_time` (`end_connection` in session/failover.rs),
so every later urgent session passes it. The busiest sessions use up their attempts first, within
milliseconds. `send` then fails with `Disconnected`, also for cancels and the kill switch, until the
urgent queue is empty.
Optional: it builds a load generator, and needs a release build and over a minute.
"""

import time

from support.network import (
    IS_CONTROL,
    MEMBER_HOST,
    Cluster,
    require_condition,
    run_reproduction,
    wait_until,
)

SESSION_COUNT, BUSY_COUNT = 15_000, 12


def reproduce():
    settings = {"order_deadline": "100ms", "threads": 1}
    with Cluster(session_count=SESSION_COUNT, firm_count=350, **settings) as cluster:
        cluster.start_cluster()
        # In the control, the other sessions are completely idle.
        busy_percent = 100 if IS_CONTROL else 80
        load = cluster.start_load(
            MEMBER_HOST, SESSION_COUNT, busy_sessions=BUSY_COUNT, busy_percent=busy_percent
        )
        load.set_rate(10_000)
        time.sleep(2)
        for process in cluster.nodes.values():
            process.kill()
        for node in range(3):
            cluster.stop_node(node)
        time.sleep(3)
        start_index = len(load.rows)
        for node in range(3):
            cluster.start_node(node)
        wait_until(lambda: load.get_last("connected") > 0.99 * SESSION_COUNT, 60)
        rows = [row for row in load.rows[start_index:] if row["connected"]]
        require_condition(rows, "no session has logged in again")
        print(
            "(connected, of which busy) in each second:",
            [(row["connected"], row["busy_connected"]) for row in rows],
        )
        waiting_rows = [row for row in rows if row["busy_connected"] < BUSY_COUNT]
        passing_count = max((row["connected"] for row in waiting_rows), default=0)
        # The backoff is at most 0.5 s, and the rows are 1 s apart.
        return (
            len(waiting_rows) <= 2,
            f"""
            expected the {BUSY_COUNT} busy sessions back within 2 s of the first login; got {len(waiting_rows)} s,
            with at least {passing_count} other sessions logged in before them""",
        )


run_reproduction(reproduce)
