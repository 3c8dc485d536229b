"""C7, M1: the version 1 SoupBinTCP session and MoldUDP64 line show a trade break as `FeedUnchanged`.

With --control the last event is a trade instead of a break.
"""

import select
import socket

from support.market_data import read_soup_messages, split_blocks
from support.venue import (
    BASE_PORT,
    IS_CONTROL,
    Cluster,
    Feed,
    Session,
    execute_trade,
    messages,
    require_condition,
    run_case,
    take_message,
)

LINE_PORT, MOLD_HEADER_SIZE = BASE_PORT + 30, 20


def check_break():
    with (
        socket.socket(type=socket.SOCK_DGRAM) as line,
        Cluster(settings=[f"native_line_a=127.0.0.1:{LINE_PORT}"]) as cluster,
    ):
        line.bind(("127.0.0.1", LINE_PORT))
        cluster.start_nodes()
        sequence = execute_trade(Session(cluster, 1), Session(cluster, 2), 500, "100.00")
        if not IS_CONTROL:
            print(cluster.run_admin("break-trade", "AAPL", sequence))
        expected = Feed(cluster).collect_messages(
            messages.FeedExecuted if IS_CONTROL else messages.FeedTradeBroken, 2
        )[-1]
        frames = {"SoupBinTCP": read_soup_messages(cluster, "N000000001", 2), "MoldUDP64": []}
        while select.select([line], [], [], 0)[0]:
            frames["MoldUDP64"] += split_blocks(line.recv(2000)[MOLD_HEADER_SIZE:])
        actual = {
            transport: message
            for transport, payloads in frames.items()
            for payload in payloads
            if (message := take_message(bytearray(payload))).number == expected.number
        }
        require_condition(
            len(actual) == 2, f"only {list(actual)} delivered message {expected.number}"
        )
        return (
            all(message == expected for message in actual.values()),
            f"message {expected.number} to be {type(expected).__name__}, as on the feed port",
            {transport: type(message).__name__ for transport, message in actual.items()},
        )


run_case(check_break)
