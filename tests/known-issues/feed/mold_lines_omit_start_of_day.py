"""With 40,000 good-till-cancel orders, neither MoldUDP64 line sends any `S`, `R`, `H` or `A` of the
start of the next ITCH session.

Promise: "The market-data feed is gap-free". market-data.md: "A line is one copy of a channel's
packets", and "Two lines from different nodes let a receiver fill a loss on one from the other". a
session "starts with `R`, `H` and the good-till-cancel orders". The manual names no message that a
line omits.
Trigger: `lotus admin end-day` with 40,000 good-till-cancel orders, without a fault or a lost
packet. Both lines go from the end of session 1 to a heartbeat of session 2 with the number 40,004.
Every receiver must re-request the whole book, each day, and one outside `rerequest_sources` (by
default, any remote one) has no book. The control has 20,000 orders.
Cause: crates/lotus-feed/src/mold/line.rs, `LineSender::send_packets`: the line only repeats the end
of the session for 1 s, while the channel's `MessageLog` keeps only 32,768 messages. It then gets
`Wait::History`, and `skip_backlog` moves it to the live position. A large uncross outruns a line in
the same way, depending on timing.
"""

import time

from support.cluster import Cluster, require_condition, run_case
from support.mold import LineRecorder, count_udp_drops, list_missing_numbers
from support.native import BUY, Connection, TimeInForce, messages

LINE_PORTS, BATCH_LENGTH, NEXT_SESSION = (9100, 9200), 500, "I000000002"


def check_case(directory, is_control):
    order_count = 20_000 if is_control else 40_000
    cluster = Cluster(
        directory,
        settings={
            "itch_line_a": f"127.0.0.1:{LINE_PORTS[0]}",
            "itch_line_b": f"127.0.0.1:{LINE_PORTS[1]}",
            "session_rate": 0,
            "firm_rate": 0,
            "max_open_orders": 0,
        },
    )
    member = Connection(cluster, 11)
    for _ in range(2 * order_count // BATCH_LENGTH):
        if (accepted_count := len(member.find_messages(messages.Accepted))) >= order_count:
            break
        request_ids = [
            member.send_order(cluster.symbols[0], BUY, 1, 99, TimeInForce.GOOD_TILL_CANCEL)
            for _ in range(BATCH_LENGTH)
        ]
        member.wait_for_outcome(request_ids[-1])
    require_condition(accepted_count >= order_count, f"only {accepted_count} orders were accepted")

    recorder = LineRecorder(LINE_PORTS)
    time.sleep(1)
    cluster.run_command("admin end-day")
    member.poll_for(8)
    packets = recorder.finish_recording()
    require_condition(
        any(it.session == NEXT_SESSION for it in packets), f"no packet of {NEXT_SESSION}"
    )
    require_condition(count_udp_drops() == 0, "the kernel has dropped datagrams")

    missing_numbers = list_missing_numbers(packets, NEXT_SESSION)
    got = (
        f"{len(missing_numbers)} messages, {missing_numbers[0]} to {missing_numbers[-1]}, on neither line"
        if missing_numbers
        else "every message"
    )
    return not missing_numbers, f"every message of {NEXT_SESSION} on line A or B", got


run_case(check_case)
