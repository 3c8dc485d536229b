"""R14, C1: a returning partition applies a missed scheduled open after the operator's later close, and trades.

Two of three nodes are down across the open, and `lotus admin phase closed` waits for them.
With --control, that command starts 3 s after their return.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.venue import (
    BUY,
    IS_CONTROL,
    SELL,
    Cluster,
    Session,
    create_schedule,
    messages,
    require_condition,
    run_case,
    sleep_until,
)

OPEN_OFFSET = 9


def check_operator_close():
    origin = int(time.time())
    schedule = create_schedule(
        origin, [OPEN_OFFSET - 2, OPEN_OFFSET - 1, OPEN_OFFSET, 3000, 3300, 3600]
    )
    with Cluster(settings=schedule) as cluster, ThreadPoolExecutor() as executor:
        cluster.start_nodes()
        cluster.kill_nodes(1, 2)
        require_condition(
            time.time() < origin + OPEN_OFFSET - 2, "the nodes were killed after pre_open"
        )
        sleep_until(origin + OPEN_OFFSET + 2)
        if IS_CONTROL:
            cluster.start_nodes(1, 2)
            time.sleep(3)
        command = executor.submit(cluster.run_admin, "phase", "closed")
        if not IS_CONTROL:
            time.sleep(1)
            cluster.start_nodes(1, 2)
        print(command.result())
        time.sleep(2)
        seller, buyer = Session(cluster, 1), Session(cluster, 2)
        seller.enter_order(SELL, 10, "100.00", check=False)
        buyer.enter_order(BUY, 10, "100.00", check=False)
        actual = (
            f"{cluster.fetch_phases()}, {len(buyer.collect_messages(messages.Executed))} trades"
        )
        expected = "{'closed'}, 0 trades"
        return actual == expected, expected, actual


run_case(check_operator_close)
