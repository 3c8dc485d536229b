"""R18: a waiting `end-day` uncrosses the closing auction of a partition that was down beyond the end of the day.

With --control, that command starts 3 s after the nodes' return.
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

CLOSE_OFFSET = 8


def check_abandoned_auction():
    origin = int(time.time())
    schedule = create_schedule(origin, [-500, -400, -300, -200, CLOSE_OFFSET, CLOSE_OFFSET + 1])
    with Cluster(settings=schedule) as cluster, ThreadPoolExecutor() as executor:
        cluster.start_nodes()
        Session(cluster, 1).enter_order(SELL, 10, "100.00")
        Session(cluster, 2).enter_order(BUY, 10, "100.00")
        cluster.kill_nodes(1, 2)
        require_condition(
            time.time() < origin + CLOSE_OFFSET, "the nodes were killed after the close"
        )
        sleep_until(origin + CLOSE_OFFSET + 7)
        if IS_CONTROL:
            cluster.start_nodes(1, 2)
            time.sleep(3)
        command = executor.submit(cluster.run_admin, "end-day")
        if not IS_CONTROL:
            time.sleep(1)
            cluster.start_nodes(1, 2)
        command.result()
        reports = Session(cluster, 1).collect_messages(messages.Executed | messages.Canceled, 1)
        actual = [type(report).__name__ for report in reports]
        return actual == ["Canceled"], "the reports ['Canceled']", f"the reports {actual}"


run_case(check_abandoned_auction)
