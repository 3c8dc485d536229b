"""C13, R3: a partition that is down during two changes of the settings ignores the first, which extended the day.

The second change sets max_open_orders after the old end of day. --control omits it.
"""

import time

from support.venue import (
    BUY,
    IS_CONTROL,
    Cluster,
    Session,
    create_schedule,
    get_partition,
    messages,
    require_condition,
    run_case,
    sleep_until,
)

PARTITION_COUNT, END_OF_DAY = 4, 15


def check_extended_day():
    origin = int(time.time())
    old_schedule = create_schedule(
        origin, [-300, -200, -100, END_OF_DAY - 2, END_OF_DAY - 1, END_OF_DAY]
    )
    new_schedule = create_schedule(origin, [-300, -200, -100, 3000, 3300, 3600])
    settings = [*old_schedule, "failure_timeout=500ms", "heal_delay=1h"]
    with Cluster(settings=settings, node_count=6, partition_count=PARTITION_COUNT) as cluster:
        cluster.start_nodes()
        status = cluster.fetch_status()["partitions"][get_partition("AAPL", PARTITION_COUNT)]
        gateway, *stopped_nodes = [replica["node"] for replica in status["replicas"]]
        Session(cluster, 1, gateway).enter_order(BUY, 10, "100.00", order_id=1)
        cluster.kill_nodes(*stopped_nodes)
        cluster.run_admin("set", *new_schedule, "--timeout", 3, check=False)
        require_condition(
            new_schedule[-1].split("=")[1] in cluster.run_admin("settings"),
            "the new schedule is not in effect",
        )
        require_condition(
            time.time() < origin + END_OF_DAY - 2, "the schedule was changed too late"
        )
        sleep_until(origin + END_OF_DAY + 1)
        if not IS_CONTROL:
            print(cluster.run_admin("set", "max_open_orders=54321", "--timeout", 2, check=False))
            require_condition(
                "54321" in cluster.run_admin("settings"), "max_open_orders is not in effect"
            )
        cluster.start_nodes(*stopped_nodes)
        session = Session(cluster, 1, gateway)
        reasons = [report.reason.name for report in session.collect_messages(messages.Canceled, 2)]
        states = sorted(
            {(status["day_number"], status["phase"].lower()) for status in cluster.fetch_market()}
        )
        actual = f"{states}, live orders {session.list_order_ids()}, cancel reasons {reasons}"
        expected = "[(1, 'continuous')], live orders [1], cancel reasons []"
        return actual == expected, expected, actual


run_case(check_extended_day)
