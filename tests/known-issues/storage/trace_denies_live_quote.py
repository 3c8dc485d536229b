"""`lotus admin trace` says that the journal has no such order for a live quote that `admin orders`
lists.

Promise: commands.md: `trace ID` "shows what happened to an order: its state and each of its
reports", and omits only refused requests; quotes.md: a quote "is a post-only day order", "listed
like any order".
Trigger: A maker quotes today. The operator traces the id that `admin orders` prints for its bid. (A
quote that rests where the search starts is found, but stays `open` after a later quote has removed
it.)
Cause: `Tracer::add_report` in crates/lotus-partition/src/trace.rs sees only reports, and a quote
has none until it trades or is canceled.
"""

from support.cluster import Cluster, require_condition, run_case
from support.native import BUY, Connection, create_entry


def check_case(directory, is_control):
    cluster = Cluster(directory)
    maker = Connection(cluster, 10)
    if is_control:
        maker.enter_order(cluster.symbols[0], BUY, 10, 99)
    else:
        maker.submit_quotes(create_entry(cluster.symbols[0], 99, 10, 101, 0))
    orders = maker.list_orders(cluster.symbols[0])
    listing = cluster.run_command("admin orders --session 10").text
    require_condition(
        len(orders) == 1 and str(orders[0].order_id) in listing, f"the orders are {listing}"
    )
    result = cluster.run_command("admin trace --session 10", orders[0].order_id, check=False)
    return result.returncode == 0 and "open" in result.text, "the state open", result.text


run_case(check_case)
