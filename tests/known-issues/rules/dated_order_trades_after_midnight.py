"""Without a schedule, good-till-date orders still trade after midnight UTC of their `expire_date`.

Promise: "The order's `expire_date` is the last business date on which it can trade. [...] Without a
schedule the business date is the date in UTC, so an order also expires at midnight UTC."
Trigger: a venue without a schedule (the default) has 20,000 orders with today's date, and a member
buys while midnight passes. The window grows with the number of orders: about 150 ms here, and 4 ms
with 1,000.
Cause: crates/lotus-partition/src/market.rs, `propose_due_commands`, logs `ExpireOverdue` for 128
orders at a time and accepts all requests between these batches. crates/lotus-ledger/src/lib.rs,
`apply_action`, checks for overdue orders only in a closed instrument (`follow_market_phase`).
"""

from support.clocks import Clocks, convert_date, format_timestamp
from support.cluster import Cluster, require_condition, run_case
from support.native import BUY, SELL, Connection, TimeInForce, messages

ORDER_COUNT = 20_000
DATE = "2037-03-10"
MIDNIGHT_NS = (convert_date(DATE) + 1) * 86_400 * 10**9


def check_case(directory, is_control):
    clocks = Clocks(directory, f"{DATE} 23:00:00")
    cluster = Cluster(
        directory, clocks=clocks, settings={"session_rate": 100_000, "firm_rate": 100_000}
    )
    symbol, seller, buyer = cluster.symbols[0], Connection(cluster, 10), Connection(cluster, 20)
    for _ in range(ORDER_COUNT // 200):
        request_ids = [
            seller.send_order(
                symbol, SELL, 1000, 100, TimeInForce.GOOD_TILL_DATE, expire_date=convert_date(DATE)
            )
            for _ in range(200)
        ]
        seller.wait_for_outcome(request_ids[-1])
    accepted_count = len(seller.find_messages(messages.Accepted))
    require_condition(accepted_count > ORDER_COUNT // 2, f"only {accepted_count} orders rest")
    clocks.set_time(f"{DATE} 23:59:56")
    while clocks.get_time_ns() < MIDNIGHT_NS + 3 * 10**9:
        # The control buys nothing in the 2 s before and after midnight.
        if not is_control or abs(clocks.get_time_ns() - MIDNIGHT_NS) > 2 * 10**9:
            buyer.submit_order(symbol, BUY, 1, 100, TimeInForce.IMMEDIATE_OR_CANCEL)
        seller.poll_input(0.002)
    seller.poll_for(1)
    fills = seller.find_messages(messages.Executed)
    require_condition(fills and seller.find_messages(messages.Canceled), "no fill, or no expiry")
    late_fills = [fill for fill in fills if fill.timestamp >= MIDNIGHT_NS]
    got = f"{len(late_fills)} such fills"
    if late_fills:
        got += f", the last at {format_timestamp(late_fills[-1].timestamp)}"
    return not late_fills, f"no fill after midnight UTC of an order dated {DATE}", got


run_case(check_case)
