"""Another firm's cancel still waits behind a large mass cancel if its requester logs in again.

Promise: "one firm's sweep or mass cancel no longer delays the others' cancels" (CHANGELOG.md). The
README dropped this known issue; docs/members/protection.md has the exception.
Trigger: a firm with 800,000 orders sends a mass cancel, and reconnects 50 ms later, as after a lost
connection. `--control` does not reconnect. The limit is 20 times the promised 5 ms.
Cause: an attach of the requester's session first completes its cancel job in one command
(`complete_jobs_before` in crates/lotus-ledger/src/protection/cancel_jobs.rs).
"""

import time

from support.cluster import Cluster, require_condition, run_case
from support.native import ACCEPTED, BUY, CANCELED, GOOD_TILL_CANCEL, OrderConnection

ORDER_COUNT, BATCH_SIZE = 800_000, 2000


def check_case(directory, is_control):
    settings = {
        "order_deadline": "2s",
        "failure_timeout": "2s",
        "session_rate": 0,
        "firm_rate": 0,
        "max_open_orders": 0,
    }
    cluster = Cluster(directory).initialize(settings).start_nodes()
    symbol, leader = cluster.symbols[0], cluster.list_replicas()[0]
    firm, other, count = OrderConnection(cluster, leader, 1), OrderConnection(cluster, leader, 2), 0
    firm.wait_for_replay()
    while count < ORDER_COUNT:
        orders = [
            firm.encode_order(symbol, BUY, 1, 100 * (100 + index % 500), GOOD_TILL_CANCEL)
            for index in range(BATCH_SIZE)
        ]
        firm.socket.sendall(b"".join(orders))
        outcomes = []
        while len(outcomes) < BATCH_SIZE:
            outcomes += [frame for frame, _ in firm.receive_frames(1) if frame in (ACCEPTED, 103)]
        count += outcomes.count(ACCEPTED)
        other.receive_frames(0)
    order_ids = []
    for _ in range(150):
        outcome = other.submit_request(other.encode_order(symbol, BUY, 1, 100))[0]
        require_condition(outcome == ACCEPTED, "the other firm cannot trade")
        order_ids.append(other.request_id)
        firm.receive_frames(0)
    firm.socket.sendall(firm.encode_request(7, "*0", "BB", 1, 0))
    start_time, longest = time.monotonic(), 0
    for order_id in order_ids:
        if not is_control and count and time.monotonic() > start_time + 0.05:
            firm, count = OrderConnection(cluster, leader, 1, {0: count}), 0
        send_time = time.monotonic()
        outcome = other.submit_request(other.encode_request(3, symbol, "QB", order_id, BUY))[0]
        require_condition(outcome == CANCELED, f"a cancel got template {outcome}")
        longest = max(longest, time.monotonic() - send_time)
        time.sleep(0.005)
    return (
        longest < 0.1,
        "each cancel of the other firm takes under 100 ms",
        f"{longest * 1000:.0f} ms",
    )


run_case(check_case)
