"""The example market maker buys 600 lots under its inventory limit of 500 if a fill crosses its next
mass quote.

Promise: `market_maker.py` "quotes a product within inventory limits" (clients.md).
Trigger: at an inventory of 400, its bid of 100 is filled while the next mass quote is on its way,
which is a round trip in each interval of 50 ms. That quote restores the bid, and it is filled
again. The proxy only times the sales. In the control each sale follows an outcome, so that its
report arrives before the next quote.
Cause: `Series.create_entry` (python/examples/market_maker.py) counts only the reported fills, and a
quote's quantity is the open one "whatever the earlier quote has traded". The example of 0.3.0 sent
replaces, whose quantity includes the fills. quotes.md gives a maker no way to make a quote depend
on what has traded.
"""

import os
import queue
import subprocess
import sys
import threading

from support.cluster import SOURCE, Cluster, get_secret, require_condition, run_case, start_process
from support.native import SELL, Connection
from support.proxy import FORWARD, Proxy

from lotus_exchange.messages import Executed, MassQuote, MassQuoteApplied, TimeInForce

QUOTE_QUANTITY, INVENTORY_LIMIT = 100, 500


def check_case(directory, is_control):
    cluster = Cluster(directory)
    symbol, seller, paused_frames = cluster.symbols[0], Connection(cluster, 20), queue.Queue()

    def pause_frame(_, __, template_id):
        if template_id in (MassQuote.TEMPLATE_ID, MassQuoteApplied.TEMPLATE_ID):
            paused_frames.put((template_id, resumption := threading.Event()))
            resumption.wait(5)
        return FORWARD

    def count_inventory():
        return sum(fill.quantity for fill in seller.find_messages(Executed))

    proxy = Proxy(cluster.get_address(0, "order"), decide=pause_frame)
    start_process(
        [
            sys.executable,
            "-B",
            SOURCE / "python/examples/market_maker.py",
            symbol,
            100,
            "--session",
            10,
            "--order-addresses",
            proxy.address,
            "--feed-addresses",
            ",".join(cluster.list_addresses("feed")),
        ],
        env=os.environ | {"PYTHONPATH": str(SOURCE / "python/src"), "LOTUS_SECRET": get_secret(10)},
        stdout=subprocess.DEVNULL,
    )
    for _ in range(80):
        template_id, resumption = paused_frames.get(timeout=20)
        # A sale takes the bid before a quote only once the next fill can be the last.
        is_early = not is_control and count_inventory() == INVENTORY_LIMIT - QUOTE_QUANTITY
        if (template_id == MassQuote.TEMPLATE_ID) == is_early:
            seller.wait_for_outcome(
                seller.send_order(
                    symbol, SELL, QUOTE_QUANTITY, 95, time_in_force=TimeInForce.IMMEDIATE_OR_CANCEL
                )
            )
            seller.poll_for(0.01)
        resumption.set()
    inventory = count_inventory()
    require_condition(inventory > 0, "the maker has not quoted")
    return inventory <= INVENTORY_LIMIT, f"an inventory of at most {INVENTORY_LIMIT}", inventory


run_case(check_case)
