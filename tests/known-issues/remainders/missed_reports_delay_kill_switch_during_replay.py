"""N7, N15: during a replay, a kill switch lost in a failover is not sent again if the gateway missed over 4,096 reports.

With --control the gateway misses only 100 reports, which the new leader resends.
"""

import signal

from support.venue import (
    IS_CONTROL,
    SELL,
    Cluster,
    Feed,
    Session,
    messages,
    require_condition,
    run_case,
    wait_until,
)

ORDER_COUNT, BATCH_SIZE, LIST_COUNT, CANCEL_TIMEOUT = 4500, 250, 27, 10
FILL_COUNT = 100 if IS_CONTROL else 4200


def check_kill_switch():
    settings = ["failure_timeout=2s", "cancel_deadline=10s", "session_rate=0", "firm_rate=0"]
    with Cluster(partition_count=1, settings=settings) as cluster:
        cluster.start_nodes()
        session = Session(cluster, 1)
        for first_id in range(1, ORDER_COUNT, BATCH_SIZE):
            session.socket.sendall(
                b"".join(map(session.encode_order, range(first_id, first_id + BATCH_SIZE)))
            )
            session.receive_outcome()
        for _ in range(LIST_COUNT):
            require_condition(
                len(session.list_order_ids()) == ORDER_COUNT,
                f"fewer than {ORDER_COUNT} orders are live",
            )
            session.received.clear()
        leader = cluster.find_leader()
        gateway, other_node = (leader + 1) % 3, (leader + 2) % 3
        feed = Feed(cluster, other_node)
        # This login replays 10 MB of reports, and reads them only after the observation.
        session = Session(cluster, 1, gateway)
        feed.collect_messages(messages.FeedAdded, 1)
        seller = Session(cluster, 2, leader)
        seller.list_order_ids()
        require_condition(leader == cluster.find_leader(), "the leader changed before the fault")
        cluster.inject_fault(gateway, kind="set_blocked_peers", inbound=[leader], outbound=[leader])
        session.socket.sendall(
            session.encode_request(messages.KillSwitch, symbol="*0", is_engaged=True)
        )
        seller.enter_order(SELL, 10 * FILL_COUNT, "100.00")
        require_condition(
            wait_until(
                lambda: len(feed.collect_messages(messages.FeedExecuted, 0.05)) == FILL_COUNT, 5
            ),
            f"the feed lacks {FILL_COUNT} trades after 5 s",
        )
        cluster.processes[leader].send_signal(signal.SIGSTOP)

        def count_deleted_orders():
            session.send_message(messages.HeartbeatRequest(client_time=0))
            return len(feed.collect_messages(messages.FeedDeleted))

        expected_count = ORDER_COUNT - FILL_COUNT
        wait_until(lambda: count_deleted_orders() == expected_count, CANCEL_TIMEOUT)
        deleted_count = count_deleted_orders()
        # An accepted order shows that the failover has ended.
        seller = Session(cluster, 3, other_node)
        seller.enter_order(SELL, 10, "100.00")
        trade_count = len(seller.collect_messages(messages.Executed))
        try:
            outcome = session.receive_outcome(timeout=60)
        except OSError as error:
            outcome = error
        return (
            deleted_count == expected_count,
            f"{expected_count} orders canceled within {CANCEL_TIMEOUT} s",
            f"{deleted_count}, then {trade_count} new trades, and after the replay {outcome}",
        )


run_case(check_kill_switch)
