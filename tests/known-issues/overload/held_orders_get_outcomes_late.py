"""With TLS, the Rust library keeps an order that it holds for many seconds past its lifetime without
an outcome.

Promise: under failover orders are refused explicitly and never queued silently; clients.md, "An
order is `Refused` if its `order_lifetime` ends first"; `SessionState::send`, "`Refused` if its
lifetime, or one second, ends first".
Trigger: 15,000 sessions on one `Poller` send 10,000 orders per second in equal shares, with a
lifetime of 200 ms. One of three nodes is killed. After a network overload such refusals came up to
38 s late.
Cause: a machine has one timer in `Poller::poll` (lotus-client/src/poller.rs). When it is due and
the session wants to reconnect, it moves to `delayed_timers`, and `handle_timer` does not run until
the session's turn for a handshake. So `HeldRequests::refuse_expired` does not run either, and
`send` keeps adding to the held list.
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

SESSION_COUNT = 15_000


def reproduce():
    settings = {"order_deadline": "100ms", "threads": 1}
    with Cluster(session_count=SESSION_COUNT, firm_count=350, **settings) as cluster:
        cluster.start_cluster()
        load = cluster.start_load(MEMBER_HOST, SESSION_COUNT, busy_percent=0, cancel=0)
        load.set_rate(10_000)
        time.sleep(2)
        start_index = len(load.rows)
        if not IS_CONTROL:
            cluster.stop_node(0)
        time.sleep(3)
        wait_until(lambda: load.get_last("connected") == SESSION_COUNT, 40)
        time.sleep(1)
        rows = load.rows[start_index:]
        lag_ms, refusal_ms = (max(row[key] for row in rows) for key in ("lag_ms", "refusal_max_ms"))
        require_condition(lag_ms < 300, f"the load generator stalled for {lag_ms} ms")
        print(
            "longest time to a refusal in each second, in ms:",
            [row["refusal_max_ms"] for row in rows],
        )
        return (
            refusal_ms <= 1000,
            f"""
            expected the refusal of an order with a lifetime of 200 ms within 1000 ms; got {refusal_ms} ms""",
        )


run_reproduction(reproduce)
