"""An order rests, and its replace to a new id is lost with the connection. The client restarts and
cancels the new id at another node. With `--control` the replace arrives, and is refused as expired.
"""

from pathlib import Path

from support.cluster import (
    ACCEPTED,
    BUY,
    CANCELED,
    REFUSED,
    REJECTED,
    Cluster,
    encode_frame,
    open_session,
    require_condition,
    run_case,
)

NEW_ORDER_ID, PAST_EXPIRY = 2, 1


def check_case(directory: Path, is_control: bool) -> tuple[bool, str, str]:
    with Cluster(directory) as cluster:
        cluster.start_nodes()
        cluster.require_readiness()
        connection = open_session(cluster, 0)
        template, _ = connection.submit_request(connection.encode_order("AAA", BUY, 10, 100000))
        require_condition(template == ACCEPTED, f"the order got template {template}")
        order_id = connection.request_id
        connection.request_id += 1
        values = (
            connection.request_id,
            b"AAA",
            PAST_EXPIRY,
            order_id,
            NEW_ORDER_ID,
            100100,
            10,
            BUY,
        )
        replace = encode_frame(4, "Q8sQQQQQB", *values)
        if is_control:
            template, _ = connection.submit_request(replace)
            require_condition(template == REFUSED, f"the replace got template {template}")
        else:
            connection.socket.sendall(replace[:-1])
        connection.close()
        connection = open_session(cluster, 1)
        cancel = connection.encode_request(3, "AAA", "QB", NEW_ORDER_ID, BUY)
        template, _ = connection.submit_request(cancel)
        outcome = {CANCELED: "Canceled", REFUSED: "Refused", REJECTED: "Rejected"}[template]
        return template != REJECTED, "Canceled or Refused", outcome


run_case(check_case)
