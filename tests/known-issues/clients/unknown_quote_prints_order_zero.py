"""`lotus order quote` with an unknown outcome prints order id 0, so the documented cancel finds
nothing while both quotes rest.

Promise: "Exit status 5 means that the outcome is unknown: cancel the printed order id to be sure"
(clients.md).
Trigger: the command loses its connection after the quote until its `--timeout`. The user cancels
each printed id, and is told that the session has no such live order. The control sends `new`
instead.
Cause: `run` (lotus/src/commands/order/mod.rs) prints `Action::get_order_id`, which is 0 for a mass
quote.
"""

import re

from support.cluster import Cluster, require_condition, run_case
from support.proxy import CUT, FORWARD, Proxy

from lotus_exchange.messages import Accepted, MassQuoteApplied

OUTCOME_IDS = (Accepted.TEMPLATE_ID, MassQuoteApplied.TEMPLATE_ID)


def check_case(directory, is_control):
    cluster = Cluster(directory)
    symbol = cluster.symbols[0]
    proxy = Proxy(
        cluster.get_address(0, "order"),
        decide=lambda index, _, template_id: (
            CUT if index > 0 or template_id in OUTCOME_IDS else FORWARD
        ),
    )
    request = f"new buy {symbol} 5 99" if is_control else f"quote {symbol} 5 99 101 5"
    result = cluster.run_command(
        f"order --session 10 --timeout 2 {request} --address", proxy.address, check=False
    )
    require_condition(result.returncode == 5, f"the outcome is not unknown: {result.text}")
    order_ids = re.findall(r"order (\d+)", result.text) + re.findall(
        r"\b900000000000000000[12]\b", result.text
    )
    for order_id in order_ids:
        cluster.run_command("order --session 10 cancel buy", symbol, order_id, check=False)
    is_empty = "no resting orders" in cluster.run_command("book", symbol).text
    return (
        is_empty or not order_ids,
        "no resting order after a cancel of the printed ids",
        f"{'none' if is_empty else 'resting orders'} after a cancel of {order_ids}",
    )


run_case(check_case)
