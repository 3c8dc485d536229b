"""With millions of good-till-cancel orders, a SoupBinTCP subscriber needs minutes to get past the
start of a day.

Promise: market-data.md: "`Z` ends a session; continue with the next day from 1" and "Any message
that the journal still holds can be fetched again"; performance.md: old ITCH messages are read at
4.2 million per second, with a goal of 3 million; the brief: members need a gap-free feed. The
subscriber sees no live message until it is through.
Trigger: the orders are carried into day 2, whose session restates each as an `A`. The subscriber
logs in at sequence 1 of day 2. The control reads the same orders from day 1, which takes 1 s.
Cause: lotus-partition/src/history/queries.rs, `History::find_itch_messages`. The restatement is the
output of one log entry, and is not recorded. Each page of 65,536 messages therefore loads a whole
snapshot and replays that entry from its start; the ledger is then paused, so no cursor is kept. A
page takes about 1.3 s per million orders, and the time is quadratic: at the measured rate, 3
minutes for 3 million. By reading, MoldUDP64 re-requests take the same path, and each page occupies
`JobQueue::Query`, which old feed gaps, trade pages and short report replays share.
Optional: it needs a release build, and time and memory for a venue of full size.
"""

import base64
import hashlib

from support.harness import (
    ACCEPTED,
    BUY,
    GOOD_TILL_CANCEL,
    IS_CONTROL,
    Cluster,
    Connection,
    encode_order,
    encode_symbol,
    get_secret,
    require_condition,
    run_in_processes,
    run_reproduction,
    time,
)

SYMBOLS, SESSION_COUNT, ORDERS_PER_SESSION = ["A0", "A1", "A2", "A3"], 30, 100_000
READER_SESSION, READ_TIMEOUT = 60, 40
ADD_ORDER_PACKET_LENGTH = 39


def count_received_messages(cluster, day, expected_count):
    """Returns about how many messages arrive within READ_TIMEOUT, and the seconds that it has read."""
    secret = bytes.fromhex(get_secret(READER_SESSION))
    password = base64.b32encode(hashlib.sha256(b"SoupBinTCP" + secret).digest())[:10]
    login = b"L" + b"%-6d" % READER_SESSION + password + b"I0000%05d%20d" % (day, 1)
    connection = Connection(cluster.get_address(0, "itch"))
    connection.send_bytes(len(login).to_bytes(2, "big") + login)
    start_time, heartbeat_time, byte_count = time.monotonic(), 0, 0
    while byte_count < expected_count * ADD_ORDER_PACKET_LENGTH:
        require_condition(not connection.is_closed, "the node closed the SoupBinTCP connection")
        if (now := time.monotonic()) > start_time + READ_TIMEOUT:
            break
        if now > heartbeat_time + 1:
            heartbeat_time = now
            connection.send_bytes(b"\0\1R")
        byte_count += len(connection.receive_bytes(0.2))
    return byte_count // ADD_ORDER_PACKET_LENGTH, time.monotonic() - start_time


def reproduce_bug():
    with Cluster(SYMBOLS, partition_count=1, session_rate=10**7, firm_rate=10**7) as cluster:
        cluster.start_cluster()

        def enter_orders(session_id):
            key = encode_symbol(SYMBOLS[session_id % len(SYMBOLS)])
            frames = (
                encode_order(key, order_id, BUY, 100 * (1 + order_id % 1000), 1, GOOD_TILL_CANCEL)
                for order_id in range(1, ORDERS_PER_SESSION + 1)
            )
            return cluster.log_in(session_id % 3, session_id).submit_requests(frames, 4000)[
                ACCEPTED
            ]

        order_count = sum(run_in_processes(enter_orders, range(1, SESSION_COUNT + 1)))
        require_condition(
            order_count == SESSION_COUNT * ORDERS_PER_SESSION, "an order was rejected"
        )
        cluster.run_command("admin", "end-day", check=True)
        cluster.run_command("admin", "phase", "continuous", check=True)
        day = 1 if IS_CONTROL else 2
        count, duration = count_received_messages(cluster, day, order_count)
        return count >= order_count, (
            f"expected the {order_count} orders at the start of ITCH day {day} within {READ_TIMEOUT} s; "
            f"got {count} in {duration:.1f} s"
        )


run_reproduction(reproduce_bug)
