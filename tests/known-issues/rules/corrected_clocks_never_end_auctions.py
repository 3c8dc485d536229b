"""After the documented recovery from fast clocks, no volatility or reopening auction ends, and all
timestamps stand still.

Promise: these auctions end with "an uncross after `reopening_auction`". the rule book's Clocks: log
timestamps "stay within 1 s of what most nodes' clocks show", and after a wrong majority "correct
the clocks, end the day if it is open, and open an extra day".
Trigger: all clocks jump a day ahead for 3 s and are corrected. The operator ends the day and opens
an extra day. Then an order starts a volatility auction of 2 s. It lasts as long as the clocks were
ahead, here a day, so only the close ends it. Every report of that time has one future timestamp.
Cause: crates/lotus-ledger/src/entries.rs, `apply_header`: `log_time` never decreases.
`Ledger::record_phase` and `enforce_collar` set `auction_end` from it, and `TradingDay::find_step`
compares with it. The volatility window and the business date without a schedule use it too.
"""

import time

from support.clocks import Clocks, format_timestamp
from support.cluster import Cluster, require_condition, run_case
from support.native import BUY, SELL, Connection, messages

SETTINGS = {
    "schedule.time_zone": "UTC",
    "schedule.open": "09:30",
    "schedule.close": "16:00",
    "reopening_auction": "2s",
}


def check_case(directory, is_control):
    clocks = Clocks(directory, "2037-03-10 11:00:00")
    cluster = Cluster(directory, clocks=clocks, settings=SETTINGS)
    cluster.wait_for_phase("continuous")
    if not is_control:
        clocks.step_time(86_400)
        time.sleep(3)
        clocks.step_time(-86_400)
        time.sleep(3)
    cluster.run_command("admin end-day")
    cluster.run_command("admin phase continuous")
    symbol, seller, buyer = cluster.symbols[0], Connection(cluster, 10), Connection(cluster, 20)
    seller.enter_order(symbol, SELL, 10, 115)
    accepted = buyer.enter_order(symbol, BUY, 10, 115)
    offset_seconds = (accepted.timestamp - clocks.get_time_ns()) / 1e9
    require_condition(cluster.fetch_markets()[0]["interruptions"], "no volatility auction")
    has_traded = buyer.poll_until(lambda: buyer.find_messages(messages.Executed), 20)
    last_report = seller.enter_order(symbol, SELL, 10, 130)
    auctions = [
        (it["phase"], it["remaining_ms"]) for it in cluster.fetch_markets()[0]["interruptions"]
    ]
    return (
        has_traded,
        "the auction of 2 s uncrosses within 20 s",
        "an uncross"
        if has_traded
        else f"still {auctions}; timestamps are {offset_seconds:.0f} s ahead, and went from "
        f"{format_timestamp(accepted.timestamp)} to {format_timestamp(last_report.timestamp)}",
    )


run_case(check_case)
